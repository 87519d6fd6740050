# Reads of the tip queued behind a dial

Found by a tester of the fixes, on real processes. It came with [1521](1521-a-far-chain-was-dialled-for-every-read.md).

**How it showed.** After one reset, a leader 1.9 s from the chain refused payments for over 30 s, did not hand over, and `status` said that all was well.

**Cause.** By reading: each read queued behind one that had been given up, and the lag shrank by only 2 s less the round trip each time. The late answers still counted as hearing the chain.

**Fix.** A dial has 2.5 s, not 4. Up to a round trip of 1.25 s, each read makes up at least 0.75 s. Beyond it no dial succeeds, so the leader has no tip and hands over, as before 1521.

**Test.** `a_chain_too_far_for_reads_to_catch_up`.

**Costs.** A relay whose replicas are all over 1.25 s from the chain stops paying after a reset or failover, as before 1521, and `status` shows it.
