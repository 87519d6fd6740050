# A far leader that does not hand over

Found by a tester of the fixes, on real processes. Both cases came with [1521](1521-a-far-chain-was-dialled-for-every-read.md), and
[1661](1661-reads-of-the-tip-queued-behind-a-dial.md) leaves them. In each the leader alone is far from the chain, and 0.6.1 hands over after 9 s. Nothing is lost.

**A link that flaps.** At a round trip of 1.2 s with a reset every 8 s, there was no hand-over in 78 s, and wakes waited 59 to 66 s, until the fault ended (4 of 4).
A reset every 10 or 15 s does no harm, nor does a round trip of 1 s. With no reset, a round trip that swings between 1 and 2.2 s gave waits of 24 to 28 s, where 0.6.1 gave 9.

By reading: the leader now gets a tip for a moment between resets. That makes `hears_chain` true, and the lookout forgets the lack and its hopes.
A hand-over needs about 7 s of lack without a break.

**A dial of one round trip.** Through a tunnel or proxy, TCP's handshake is local. At 1.96 s, one reset brought waits of 31 to 35 s and no hand-over (4 of 4), and `status`
said that all was well. At 1.9 s with a reset every 15 s, the hand-over came after 53 s, and waits were 43 to 46 s (2 of 2).

By reading: the dial fits its 2.5 s, so reads queue behind abandoned ones as before 1661. Their late answers count as hearing the chain.

**No fix was tried.** 1521 is kept, as its bug was worse: one ordinary failover stopped all payments for good. The tester's ideas are to keep the lookout's count
across a short recovery, to time the greeting, or not to count a late answer in `hears_chain`.

**Tests.** Both are expected to fail. The simulator has neither dials nor the queue of reads, so they stage what those lead to, and cannot tell 0.6.1 from 0.6.2.
- `chain_link_is_reset_every_8_s` cuts the leader off for 6 s in every 8. It shows only that the leader stays: a single payment there gets through between cuts.
- `reads_of_the_tip_are_all_late` makes every answer 3 s old. The leader stays, and a payment waits over 30 s. A fix of the dial alone would not make it pass.
