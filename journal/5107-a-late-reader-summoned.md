# An overtaken restore closed the later phone's channel

- **Found by** the simulator, in seed 3 with long margins.
- **It showed** as a close that nobody had ordered.
- **Cause.** A wallet that read its diary late took a later volume's channel for the lost phone's, and summoned its relay.
- **Fix.** A restore follows only the volumes before its own.
- **Test.** `a_restore_that_reads_its_diary_late_leaves`.
