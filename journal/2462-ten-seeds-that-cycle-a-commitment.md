# Ten seeds that cycle a commitment

Not fixed. Eight of 1,000 `phone` seeds from 243000000 and two of 1,000 `peer` seeds from 244000000 cost a relay money. They end in 047, 048, 086, 238, 247, 658, 850 and 869, and in 345 and 746.

All have the cause of [1083](1083-the-seeds-that-fail-where-the-ledger-forgets.md). The ledger forgets, a flood at 8 times the usual fee lasts from the relay's close to the expiry, and the cheat cycles the commitment's child out in every block.

| Run, with a patched simulator | Fail |
| --- | --- |
| As it is | 10 |
| The cheat cycles all but commitments | 0 |
| The flood is at 1.5, which a commitment's own fee meets | 0 |
| A commitment with a lock prepays 12,000 more | 0 |
| The same, with the flood at 64 | 10 |

Prepaying would pass these seeds, and only move the limit from 2 times the usual fee to about 40. It would double what a stranger burns of a relay's reserve at each close in mid-claim, on this chain, where the theft does not work. So it was not kept.

The long margins have made the theft a loss. The cheats paid 1.3 to 68 million for their cycles, beside the flood, and took 35,000 to 281,000. Each paid at least six times its gain.
These runs break the first [assumption](../docs/promises.md#assumed-throughout), and no phone loses in them. The judge still reports them.

## A payee's wait in seed 240001513

Its payee signed a lock of eight payments and vanished. Its relay closed at the first one's deadline, and the others waited for that lock's timeout.
That is the known issue of `a_payment_does_not_wait_for_a_lapsed_neighbour`. The seed takes another course since [late rungs](2460-late-rungs.md), and the bug stays.
So its expected failure, `a_payee_whose_claim_was_closed_over_is_paid_in_time_in_its_next_channel`, is deleted, and the scripted test guards the case.

## A lying tower's own disk

In `peer` seed 253000950, a tower called a claim record taken that was not on its disk. It was the colluding tower, and its own junk had deleted the record in the same turn. Both honest towers claimed.
That lie now hides such an upload from the check of its own answers, as the lie of keeping nothing does. Honest towers are checked as before.

## A run that ends in a flood

In `phone` seed 252003551 a relay lacks 47,501, on a ledger that does not forget. It had timed a lock of 40,000 out in time, and its sweep of that stage's 51,620 was waiting for a flood to end when the run was judged.
So nothing was stolen. The seed fails without late rungs too. The simulator should wait for such a sweep, and does not yet.
