# Padding, and the price of a second lock

**Problem.** A relay padded a claim lock with its own payments of 1, published, and flooded. The payee paid the miner for the padding: 57,696 for 43 of them at 45 times the usual fee.
Journal 1182 found no way to tell padding from a backlog. None is needed if small payments go into a lock of their own, as a payee never pays more for a lock than that lock is worth.

A payment of 2,000 pays for its own 18 bytes up to 110 times the usual fee, so only smaller ones are padding.

| Small payments allowed beside a large one | A payee of 200,000 loses, in that flood | Cost |
| --- | --- | --- |
| Any number, as before | 57,696, or more with more padding | |
| None | Nothing | Every mixed batch takes a second lock: 7,940 bytes for ten payments where one lock takes 7,413, and its signatures. Two payments burn two budgets of the relay's |
| Eight (chosen) | 17,368 | Only a batch with nine small payments and a large one takes a second lock |

The loss takes a flood for half the claim window and towers that have stopped, and the relay gains nothing by it. The second lock would cost most busy payees on every claim.
So eight ride along, and `ride_with_a_large_one` is an expected failure.

A payee neither reveals for a padded lock nor opens one after a close. Its payer is then refunded. The tests of large locks now pad with payments of 2,000.

**The relay's reserve.** A stranger burned four budgets with four payments of different expiries. With one window and this rule, one payment burns one budget, ten burn two, and four take over 1,000.
The chain cannot tell which side stalled, so the first budget cannot be saved.
