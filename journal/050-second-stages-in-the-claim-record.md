# The claim record carries the phone's second stages

**Problem.** A payee that closes over a stalled claim needs a second transaction within the claim window,
which can be 5 blocks. If it fell asleep after its commitment, nobody could send that. With towers ignoring
the second stage, three tests lose the payment: a payee that closes and sleeps, sixty that do, and the grid.
So "nothing is lost without it" was false.

**Options.**

| | Cost | Gap |
| --- | --- | --- |
| A third record kind, uploaded before the close | A wire format, a store key, repair and quotas; a round trip at the worst moment | Towers may be out of reach then, and a close by the user needs it too |
| Broadcast the second stage with the commitment | None | It shows the preimages while the relay can still publish instead, and a mempool forgets |
| Put it in the claim record | 192 bytes for a usual claim (136 to 328), one signature and one more commitment built | None found |

Only the third was built; the other two were judged on paper. It makes one invariant: if the relay can open
the reveal, two towers can claim on either commitment. The record starts with its own key, encrypted under the
phone's commitment, so the preimages are stored once. Claim records go when the state is revoked, so a tower's
disk does not grow. The effect on wake-to-paid was not measured; 192 bytes are 24 ms at 64 kbit/s.

**The fee.** At twice the usual rate a second stage would queue behind every other phone's commitment, and
20,000 of those take 10 blocks. The reserve already held 12,000 for each claim lock, so the stage now pays all
of it, about 57 a virtual byte. Above that, towers add a child: without it the test's flood at 200 wins.
The price is that an honest relay that is down for 5 blocks pays 12,000 for each phone in a short claim.

**At full size,** run once each in the simulator with 2,000 slots a block: 20,000 stalled claims published in one
block were all paid by towers (152 s of one core), and so were 20,000 payees that closed at once and slept (165 s).

**What remains.** The urgent close only helps payees that stay awake. With 20 claims, one slot a block and a
miner who puts all the commitments in one block, 14 are paid. At 2,000 slots that bound is 28,000 claims for a
release at the cutoff.
