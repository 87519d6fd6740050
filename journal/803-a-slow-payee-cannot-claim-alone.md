# A slow payee cannot always claim alone

Fixed in 940.

**How it showed.** At 3 s a round trip, a payee reveals in the last blocks that R4 allows, and the towers refuse its record. It closes, and then declines to claim. If one tower has read the record
for the relay, the payment is stolen. Of 13 wakes near the cutoff that revealed, 2 end so. At 2 s none of 18 does, and without the longer wait of 798 there are still 2.

**Cause.** `Rescue` takes it that the payee sees its commitment within a block. A question to the chain takes 3 s, and the next leaves 1 s later. A window of 5 blocks then has under the 4 that a claim needs.
The timeout helps unless the reveal was within about 5 blocks of the deadline. A relay can hold its draft back until then.

**Test.** `a_payee_at_3_seconds_that_stays_awake`, expected to fail.

**Designs, none built.**

- *Reveal four round trips earlier on a slow link.* That is the fix. The relay must then offer no lock in those blocks, or each is cancelled at the deadline and costs the channel (804). A payee at 3 s would have
  to wake about 15 s before the cutoff, which promise 3 allows. `a_lock_that_comes_too_late_for_a_slow_payee` demands a payment in those very blocks.
- *Claim although it is late.* A relay with no tower could then take the preimages from the mempool, and win the race.
