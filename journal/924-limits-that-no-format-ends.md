# Five limits that were checked for a change of format

**Partly overturned** by [2000](2000-one-long-claim-window.md).

Not fixed. Each was judged on paper, and its test stays an expected failure.

| Test | Way, and why it was not built |
| --- | --- |
| `a_phone_that_refuses_the_newest_kind` | The phone holds a commitment with the old script, and no new format takes that back. A relay could give such a channel no claim lock until it is spliced. That needs no format, and makes an honest payee on a slow link wait over 30 s (703). |
| `a_claim_just_before_its_timeout` | The shortest window would have to be 13 blocks. The payee's deadline is then the cutoff itself, so a payee that wakes in time is not paid, unless the cutoff and the shortest expiry move too. To decline instead loses to a colluding tower (920). |
| `an_unopened_lock_of_200` | A budget for 500 payments is over three times as large, and so is what a stranger burns (K3). Paying from the lock lets a relay pad it, and burn the payee's money. Locks of 150 need no format, and cut a round trip's payments from 2,000 to 600. |
| `an_unopened_lock_with_a_later` | A lock opens only as a whole. Without the rule of half a window, a relay puts a far payment under a near timeout, and a short flood takes it. Sharing a lock only among near expiries needs no format, and uses up a state's four locks. |
| `it_lapses_though_an_older_release` | 0.4.0 left no trace of the lost lock, so the only cure is to doubt every payment that is held at the upgrade. Nothing tells that data from 0.5.0's, so all those refunds would wait for a token, at every relay. It would be one new row, which any release can add, and is too late for a relay that has refunded under 0.5.0. |

The two unopened locks cost a refund, and nobody's money.
