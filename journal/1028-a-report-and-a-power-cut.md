# A report that a power cut lost

Bug: found by the tester of the clients

**How it showed.** After a power cut, a new order that equalled the last one with no id was taken for its repeat. It exited with 0, and paid nothing.

**Cause.** The report was not synced, as a sync after its last write would widen the gap of [1020](1020-a-report-in-two-writes.md) to milliseconds.

**Fix.** The file's lock is synced before the last write. A kill leaves the mark's lock saying that the report is unfinished. A power cut loses that word, and the file's lock then counts.

**Test.** `a_report_outlasts_the_loss_of_its_unsynced_writes` has the reading. The sync itself was checked only by hand, with `tools/powercut`.

**Cost.** One sync for each order with no id. A power cut between that sync and the exit, after the result is printed, makes the repeat a new order. So does a kill there, if the power fails before the kernel writes back.

The promise check's probe kills as the file's lock grows, which is now before that sync. So those 150 kills no longer aim at the gap that is left. [Exact kills](1220-exact-kills-and-more-parts.md) do.

## The fix was incomplete

The tester of these fixes found it again in 7 of 126 power cuts. A cut that kept the size of the mark's lock and lost its data left zeros, which meant *unfinished*. That word is now all ones, and the test has that case.

**Left,** by reading. The word itself may reach the disk, and the id that overwrites it not. That cannot be told from a kill, so the order counts as a repeat, and says so.
