# A report that counted one write early

Bug: P15 in part `probes` of the promise check, seeds 1 and 2. It came with 0.6.0.

**How it showed.** 22 and 11 of 150 aimed kills of a `pay` with no id paid twice, where 0.5.0 had 1.

**Cause.** The report went to two lock files, and either one made the order new. So the gap of [287](287-the-last-microseconds-of-a-command.md) began a whole write before the last.
The second file also grew after the first had, which is the probe's cue.

**Fix.** Only the last write counts. The mark's lock is zeroed first, the file's lock gets the id, and the mark's lock gets it last. The file's lock counts only if the mark's is empty or lost.

**Tests.** `only_the_last_write_of_a_report_makes_the_order_new`, `a_report_outlasts_the_mark`. In one run of the probe, side by side on a busy machine, 0.6.0's release build paid twice 10 times in 150, and a debug build with the fix once.

**Left.** The gap of 287, from that write to the exit. A kill there leaves the same disk as a success, so only an id closes it.

**Cost.** None: one write fewer, and the same bytes.
