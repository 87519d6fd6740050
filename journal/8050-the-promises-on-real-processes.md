# The promises of 0.9.0, on real processes

An independent check with a checker of its own, on debug builds and a busy machine.

**Method.** Twelve wallets used the command line against a rehearsal with two relays. They paid, cancelled, sold in notes, closed and restored, and some commands were killed.
One paid a batch of 600 rows. Meanwhile sites were killed, paused and cut off, and came back with old or empty disks. A whole relay or all towers were down, and all nodes were stopped for nine tenths of the time.
The checker compared both sides of each payment, every answer with the final history, and each balance with its own sum. It found all four lies that were planted in each record.

| Network | Code | Faults | Delivered | Rejected | Refunded, lost or paid twice |
| --- | --- | --- | --- | --- | --- |
| Three sites, two groups of four | Before the new cover | 5 | 818 | 2, by a close | 0 |
| The same | The cover, without the waits for towers | 10 | 1,114 | 0 | 0 |
| The same | Both | 5 | 944 | 0 | 0 |
| Four sites, one group of four | Both | 5 | 950 | 0 | 0 |
| The same, with 6,000,000 for each relay | A draft of the cover | 2 | 805 | 75 | 0 |
| The same | The cover | 9 | 705 | 326 | 0 |
| The same | Both | 1 | 793 | 91 | 0 |

With a site lost, the longest sync took 7.5 s. Two of the poor runs had few faults, as the rig waited for `status` to be well, and that rightly named the lack of funds.
The checker also noted that `cancel` of a rejected payment prints `cancelled`. No money moves, and the history keeps `rejected`.

| Trial | Result |
| --- | --- |
| The payee's relay is down, while the payer's fails over, restarts whole and waits 1,000 blocks | All eight payments were saved, and then delivered |
| Old images of a phone close while the relay, two towers or all are down | Each turned read-only, and its restore found all the money |
| A close and a restore in floods at 8 and 60 times the usual fee | Each ended after the flood, and cost the phone at most 845 |
| Two of a relay's disks and all diaries are wiped, the relay is abandoned, and a phone is restored | **Failed,** and is fixed. The balance and a held payment now come back |
| `remove-group --force` over dead towers | **A wake late,** and is fixed |

## Fixes

- **An abandonment never reached a relay with two lost disks.** `apply` restarts a replica only while its mates are sound, and these become sound only by that restart. The restore ended with 0.
  The simulator has no `apply`, so 8043 missed it. An abandoned relay with no leader is now restarted unchecked. Passing over every relay with no leader was rejected, as a restart in an election costs a serving one its quorum.
- **The wake that heard of a removal did not renew its channel.** Its question to the towers rides on the hello, before the directory comes. The test of 8042 made another payment afterwards, which hid that.
  A change of groups now causes one more question, and a sync waits for that one only, so dead towers cannot hold it.
- **The audit excused every miss while one of two groups was down.** It wanted five towers of eight. It now asks whether any group has its quorum.

## The changed tests of 8040

`no_quote_can_tell` went with the quote, and the seven that mine a flooded block first keep their claims. `a_mass_of_top_rungs` allows one more block, which is the cost that 8040 states.
`transactions_that_fit_no_block` had lost its check of the price, and has one again.
`the_quote_counts_a_flood_that_keeps_out_only_a_replaced_spend` keeps its claim, but its block is full, so it no longer shows that the replaced spend is what sets the price.
