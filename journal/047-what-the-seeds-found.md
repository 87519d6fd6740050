# What the seeds found

A seed number holds only for the commit that it ran on.

## Long runs

| code | seeds | failed | CPU a seed | delivered payments |
| --- | --- | --- | --- | --- |
| 2b6b88e and the cutoff fix below, before splices | 100,000 | 6 | 0.10 s | 2,746,366 |
| 4a9efc7, with a channel's whole life | 100,000 | 74 | 0.12 s | 2,801,677 |
| aacac76, with the fixes below | 100,000 | 60 | not kept | not kept |

In none did a phone lose money, a breach go unpunished, a committed write vanish or anything panic, within
the exemptions that `docs/simulator.md` lists. The second had 361,923 splices, 66,461 restores from a seed,
65,820 old copies, 15,772 closes over a claim, 7,765 of a trunk, and 76 repayments by a payee.

The first run's 6: a close over dead tower links (fixed), a trunk asked for again with the same coins (that code
was replaced), a `decided` height guessed from the chain (fixed), and three in which a user's close seems to
have been lost in a crash that the simulator had left armed (it is now disarmed first).

## With twins, relays that come and go, and fewer excuses

The checks now demand every outcome of a lost phone, and a deserted relay's records. See
[080](080-seeds-without-lost-phones.md), [100](100-outcomes-until-shown.md) and [101](101-two-copies-at-once.md) for the 60 below.
The machine was shared, at loads of 40 to 300, and no run reached 100,000 seeds.

| code | seeds | failed | forfeits between copies |
| --- | --- | --- | --- |
| ebe7346, before twins | 10,000 | 2 | not counted |
| about 8cc8532 | 16,000 | 12 | not counted |
| 01486b5 | about 18,000, stopped early | 7 | not kept |
| a099a96 | 20,000, and about 1,500 more | 4, and 1 | 4 |
| 595af49 | 25,000 | 1 | 2 |

A forfeit is a channel that one copy revoked and another published. The checks allow it if towers could not have known,
and these six were not read. The last run had 11,237 twins, 15,428 restores, 2,768 added relays and 1,171 retired ones.

| open | seed | what |
| --- | --- | --- |
| `left over` | 416317 at 595af49 | A phone that two relays have cheated asks for ever for a channel from one with no funds. Its coins are safe. |
| `promise 3` | 321466 at a099a96 | The payer spliced for 20 s, and the payee then needed a splice. It was paid 13 s after *saved*. |
| `promise 3` | 108019 at 01486b5 | A deep reorg took a splice's input away. The wallet closed after a minute, as designed, and the check makes no allowance. |

Three fixes from these runs have no scripted test that fails without them: a claim's shorter pause between tower routes
(317120), a copy that does not give way just before a close over a stall (312166), and a wallet that was taken for an old
copy over a channel that it had spliced (110831). For the second, two sweeps of the twin's timing missed the race.

## After the holds' seal

50,000 fresh seeds, from 500000, with a bound on the fees of a phone's own spends ([195](195-a-fee-in-the-deployment-test.md)).
9 failed, and none failed a check of money. Copies of a wallet forfeited 13 channels, which the checks allow and I did not read.

| code | seeds | failed | forfeits between copies |
| --- | --- | --- | --- |
| 8763bfd | 20,000 | 4 | 7 |
| 415224a | 5,000 | 1 | 1 |
| eb7bce9 | 12,000 | 1 | 4 |
| a48d626 | 13,000 | 3 | 1 |

| finding | seed | what |
| --- | --- | --- |
| `left over`, fixed | 515538 at 8763bfd | A payee saw its claim on chain before its old relay did, and ended its last visit before the verdict. It now visits again when the close has ended. The seed passes with that change; there is no scripted test. |
| `promise 1` | 530753 at eb7bce9, 543771 at a48d626 | A wallet that is restored after a close acknowledges a refund that no copy shows. Both pass at 8763bfd. The likely cause is c7d021e, which takes no relay's word for a refund in an ended channel. The second fits the limit that came with it (a published state that the relay never heard signed), for which the check makes no allowance. |
| `left over` | 549809 at a48d626 | After twins, restores and a breach, a relay keeps a refunded payment and its closed channel. Not explained. |
| `promise 3` | 553855 at a48d626 | Two copies moved at once, to different relays, and signed records with the same count. The restored wallet signed a later one, which its relay dropped as it had the phone already. Found after the last check, so not fixed: `on_moved` should keep a later count. |
| `promise 3` | 515691 at 8763bfd | The payee moved while its old relay had a lock for the payment, which is a stated limit. It was refunded. |
| `unexpected close` | 513300 at 8763bfd, 522914 at 415224a | Closes over a stall: by an old copy that refused its relay's update, and just as a slow settlement came. |
| `violation` | 510796 at 8763bfd | A restored wallet with twins took a withdrawal, and then said that the chain lacks its coins. |

## At 9a082f7

20,000 seeds from 600000: 3 failed, and copies of a wallet forfeited 6 channels.

| finding | seed | what |
| --- | --- | --- |
| `R8` | 614324 | A twin at state 30 published it after the other copy had reached 31 and towers knew. The relay took the penalty. **A loss, and open.** Probably its towers' answer was older than the other copy's upload; not traced further. |
| `left over` | 602844, 612610 | A phone is not settled. Not traced. |

## Failing at aacac76

The 60 of the third run. The remarks are from reading the second run's.

| first finding | seeds | known of them |
| --- | --- | --- |
| `left over` | 33 | Most have a lost phone or an old copy. Of those read: a restored payment whose record the relay has dropped stays queued (9962); a restore misses a closing channel at an earlier relay if no forwarding record names it, and strands its holds (3397); a wallet is told for ever that it has a channel already (28931). 7246, 42986, 47579, 49645, 72222, 77990 and 91385 have no lost phone and are not explained. |
| `deadline` | 13 | 12 are harsh runs. Three that were looked at have a theft and deep reorgs, so the check may be what is wrong. |
| `unexpected close` | 7 | All have a lost phone. In 1645 a close over a stall came just as the settlement did. |
| `promise 3` | 4 | A phone that is lost while it leaves waits a day for its relay to close (4361). 90558 is not explained. |
| `promise 1` | 2 | In 19097 a verdict came after a visit to an earlier relay had ended, and the run ended before the next wake. 79458 is not explained. |
| `violation` | 1 | 60626, not explained. |

All of them, at aacac76:

- `left over`: 3328, 3397, 7246, 9962, 15689, 25227, 27382, 28931, 35485, 39259, 39272, 42986, 43399, 44782, 47579, 49645,
  52427, 52694, 57314, 57459, 59551, 64220, 66922, 66974, 72222, 76240, 77990, 78682, 85008, 89708, 90775, 91385, 95059
- `deadline`: 14755, 22647, 27892, 39782, 49468, 58884, 63629, 70720, 80219, 89479, 91230, 92814, 93254
- `unexpected close`: 1645, 19756, 43045, 87616, 90449, 98122, 98454
- `promise 3`: 24553, 60670, 82220, 90558. `promise 1`: 19097, 79458. `violation`: 60626

## Faults that were fixed

| fault | effect |
| --- | --- |
| A silent payee kept its trunk lock past the cutoff | Two healthy relays closed their trunk, in 1 seed of 500. |
| A claim's upload waited out the link's doubled patience, or dead tower links | The wallet closed on a healthy relay. |
| A fate stayed open once its close was done | Payments stayed queued for ever. |
| A relay waited for ever on a claim lock whose preimages it knew | Its own payouts were never used. The first fix let it forget the preimage and take the payee's lock; a seed caught that too. |
| Standing locks filled a trunk's cap, and the largest payment was the whole cap | An awake payee waited for over 80 s. |
| `Claimed` was sent after a refund's verdict | The relay answered `Delivered` for a refunded payment. |
| A cutoff's deadline was lost in mid-reorg | A refund came 29 blocks late. |
| A splice that was tried again had the same keys | The relay expelled an honest phone, in 3% of seeds. |
| The backup went 100 blocks after the relay's last spend, and left out refunded holds, one of two live states, and earlier relays | A restored phone lost its holds or its vault. |
| Outcomes and verdicts were not told again to a restored wallet | Payments stayed open. |
| An old copy in mid-claim closed over the stall | It published a revoked state. It now asks towers first, so with no towers there is no such close. |
| Two copies of a wallet with no coins each opened a channel | The relay's room in one was stranded. |
| An offer that waited for two updates was refused after a restore | The channel froze. |
| A restored wallet missed that the lost phone's splice had confirmed | It waited until its next wake. |
| Only held payments counted when trunks were planned | A relay never repaid a timed-out trunk lock that no trunk had room for. It has no scripted test yet. |
