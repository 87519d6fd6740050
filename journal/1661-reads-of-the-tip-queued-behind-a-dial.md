# Reads of the tip queued behind a dial

Found by a tester of the fixes, on real processes. It came with [1521](1521-a-far-chain-was-dialled-for-every-read.md).

**How it showed.** After one reset, a leader 1.9 s from the chain refused payments for over 30 s, did not hand over, and `status` said that all was well.

**Cause.** By reading: each read queued behind one that had been given up, and the lag shrank by only 2 s less the round trip each time. The late answers still counted as hearing the chain.

**Fix.** A dial has 2.5 s, not 4. Up to a round trip of 1.25 s, each read makes up at least 0.75 s. Beyond it a dial of two round trips fails, so the leader has no tip and hands over, as before 1521. Where TCP's handshake is local, a dial takes one and succeeds, and the bug remains: see [1695](1695-a-far-leader-that-does-not-hand-over.md).

**Test.** `a_chain_too_far_for_reads_to_catch_up`.

**Reruns.** The tester ran each case once more on real processes, on a busy machine.
- A leader 1.9 s from the chain hands over 8.6 s after the reset. The longest wait is 9.5 s, and the checkers find nothing.
- With all replicas 1.92 s away, a failover still stops payments until the delay is lifted: 80 were missed. `status` now says that the leader does not have the chain's tip.
- 1521's cases stay fixed. The longest waits are 6.7 s after a kill and 5.9 s after a reset at 0.75 s, and 12.6 s after a kill at 1.2 s.

**Costs.** A relay whose replicas are all over 1.25 s from the chain stops paying after a reset or failover, if a dial takes two round trips, as before 1521, and `status` shows it.
