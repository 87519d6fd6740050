# The test of closed pipes missed its fault

Bug: transport 3 (its test; see 596)

`pipes_that_were_closed…` bounded the bytes read at the usual pace. A busy machine read too few with the fix taken out, and nothing looked for a yield.

It now has two more scenes. At a very slow pace, a closed pipe gets one read. With no pace, the thread reads no more than that between two turns of another task.
With the pacing, the deadline or the yield taken out, it failed 5 runs of 5, 5 of 5 and 9 of 9. The first form of the second scene missed the yield in 1 run of 5; it now widens the kernel's window first.

**Costs.** The test takes 15 s, not 5.
