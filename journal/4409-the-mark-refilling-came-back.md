# The mark `refilling` came back

**Found** by an independent test of the servers (CORE-8). After two refills and a power cut, a relay with three sound stores waited for `go-on`.

**Cause.** The marks were removed with no sync of their folder, and an error was ignored.

**Fix.** The replica syncs the folder, and tries until that succeeds.

**Test.** `marks_count_as_removed_only_once_their_folder_is_synced`.

The first fix left the unlinking to the background too, so a replica could say that it had recovered while its mark was still there.
`a_follower_with_a_changed_table_is_refused_at_its_start_and_then_refills` caught that in CI. Only the fsync is in the background now.
