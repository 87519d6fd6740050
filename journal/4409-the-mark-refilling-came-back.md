# The mark `refilling` came back

**Found** by an independent test of the servers (CORE-8). After two refills and a power cut, a relay with three sound stores waited for `go-on`.

**Cause.** The marks were removed with no sync of their folder, and an error was ignored.

**Fix.** The replica syncs the folder, and tries until that succeeds.

**Test.** `marks_count_as_removed_only_once_their_folder_is_synced`.
