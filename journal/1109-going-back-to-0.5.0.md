# Going back to 0.5.0 is not refused by towers

Found by the tester of the operator's tools, on real processes. **Open.**

Towers of 0.5.0 start on an archive of 0.6.0, look healthy, and punished 0 of 8 breaches. The relays' replicas do refuse, but name no version, so `apply` exits with 1. With 0.6.0 put back inside the window, all 8 were punished.

**Cause.** 0.6.0 brought new records, and left the archive's version at 3.

**Not fixed.** Only something on the disk can stop the old program. Raising the archive's version to 4, and reading 3 as before, would do it in a few lines. That is a change of format, and this release makes none. It belongs in the next one that does.

**Test.** `an_archive_with_newer_records_keeps_an_older_release_away`, which is expected to fail.
