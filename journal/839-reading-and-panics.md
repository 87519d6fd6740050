# Reading from a full disk, and panics in an app

Bug: commands 12 and K24

**Reading.** SQLite writes an index of its log even to read. If the disk refuses that, the commands that only read open the file read-only and with no lock, with its log
if it has one. Marks are read without asking to write.

**Panics.** The release profile aborted, and apps are built with it. It now unwinds, so UniFFI makes an exception of a panic, and the `tallyfern` command aborts in its
panic hook. A profile of its own for apps was rejected, as every build that follows the old manual would still abort. A wallet whose call has panicked
stores and sends nothing until it is opened again; no test provokes that, as no input is known to panic.

Cost: unwinding tables in every program.

Tests: `the_words_and_the_balance_can_be_read`, `a_read_only_disk_shows_the_steps`, and `the_profile_that_apps`.
