# A reveal that was judged by a later state

Found by the simulator, seed 98107806 ([1113](1113-sweeps-before-0.6.1.md)). The check was wrong, and the product is unchanged.

**How it showed.** `R4`: bare preimages leave before towers have the claim.

**Cause.** The phone held its frames for 30 ms, to time its link. In that pause two towers acknowledged state 1's claim, the phone queued its two preimages, that lock was settled,
and state 2 was stored with a lock for another payment. That took several turns, not one as 1113 says. The check never read the preimages. It asked whether towers had the claim of the state that was stored as the frame left.

**Fix.** Each preimage is hashed. One under a lock of the stored state is judged as before, and so is an empty reveal. Any other passes only if towers had the claim of its last lock, and the phone has stored that lock's settlement.
That is the one case that failed and now passes. A stray preimage beside a guarded lock passed, and now fails.

**Tests.** `bare_reveals` sends preimages in an honest phone's name: with no lock, an unguarded one, a cancelled one, a settled one, and beside another payment's guarded lock.
`leaves_after_its_lock_is_settled` is the seed, which a later change can make miss the case. It fails under the old check, and so does the scripted settled lock.
With a wallet that was changed to reveal before the towers answer, both checks gave the same findings, in 5 of 60 seeds from 99200000.

**Left.** A gated reveal is still judged by the state that is stored as it leaves. No seed is known to fail on that.

**Cost.** None to the product.
