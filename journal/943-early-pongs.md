# Early pongs rob a slow payee

Fixed in [1000](1000-a-round-trip-that-towers-prove.md).

**How it showed.** A payee dials by datagram. Its relay sends a pong as the ping leaves, holds its lock back, and no tower takes the record. The payee reveals, and then declines to claim.
It is robbed at round trips of 2 and 3 s. At 0.7, 1, 1.4 and 1.5 s the same test found no theft.

**Cause.** A pong is not bound to its ping. Once one has come, the wallet counts only half the dial, as if it had gone by TCP.

**Tests.** `early_pongs_do_not_rob`, three, expected to fail.

**What failed.**

- *Count the whole dial, up to 3 s, whatever the pongs say.* It stops the theft of one payment. But by TCP the payee then refuses its honest relay's batches. Of a backlog near its cutoff it got 20 of 1,000 at 2 s,
  and 130 of 2,000 at 1 s.
- *Count the whole dial for one payment, and the pongs for the batch.* The backlogs are paid, and one payment is safe. But a relay that pads the lock to 108 payments steals again, which costs it nothing.
  And by TCP at 1.4 s a payee had to wake 11 s before the cutoff, where 2 s are enough.

**Designs, none built.**

- *Tell the wallet how it dialled.* A lost hello would then cost a backlog as above. And, by reading, a relay has the hello by datagram before TCP connects, so it could answer by TCP in little over one round trip.
- *Time a question to the chain, or to a tower directly, before a reveal near the cutoff.* The relay has no part in that. It costs a round trip, and no format.
