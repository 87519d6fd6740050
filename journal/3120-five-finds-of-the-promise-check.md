# Five finds of the promise check

All come from the record of seed 927451, or from the scenes that were made of it.

## A delivery shown twice (P1)

The payer was restored while its towers were down. It finished the payment from its relay's backup, and then read it again in the diary. The wallet keeps no finished payment, so it asks its driver.
Real phones and the simulator answer, but the fleet never called `decline_ended_orders`, and nor did the crate's example. The first suspect, the change of journal 3080, was innocent.
Folding that question into `poll` would stop a driver forgetting it, and was not done.

A scene that cuts each payer off one frame later found a fault of the wallet too. A delivery in the diary got an event only if its hold still stood, and a backup that came first could have a later state.
Neither phone then told of it. The diary's own states now count.

## Syncs that succeeded and left payments (P18)

The payee was killed in mid-claim, and its relay closed over the batch's first payment. Five others waited for the lock's timeout: the known issue of [journal 2444](2444-a-lapsed-neighbour.md). The wait stays.
The wallet now asks for such a lock's letters, and `sync` fails at once if any still has time. A sync also waits until such a commitment is final, as it could end before it knew.

Asking a relay that the wallet had left failed `a_payment_of_1_that_never_expires_does_not_stay_pending_for_good`: a dead relay held up every sync. So only the present relay is asked.
Keeping urgent payments in a batch of their own was not built, as it adds an update to each mixed wake.

## Past days that changed (P43)

| cause | fix |
| --- | --- |
| A sum brought forward came to nothing, and came back a day later. It was dated at its end. | A new row counts from its own time. |
| The diary had only what each line came to. | It has each revision, as an entry of its own. A time in `Progress` would have grown every page, and missed transfers. |
| The diary had no close under way. | It has, and the restored books go on with that line. |
| A restore read its relay's backup first, which has a sold note as unspent. The diary's sale was then passed over. | The sale takes the note. |
| A clock was a day behind. | Up to two days behind, a line gets the last line's date. |

A revision is found after its turn's pages have left, so it can take one more page. With no coverage, a slow clock looks the same as a fast one that was put right. The two days bound what the second costs.

## An outbox that stalled at 8 kbit/s (P11)

A trace of the phone's frames showed a chain of causes. The pace counted offers that had crossed the link long before, and so doubled. Then 5.6 kB of offers left just ahead of a record.
The record's wait ignored that queue, so the phone dialled three towers, lost its relay behind their handshakes, and sent its pages three times too.

Now only fresh offers are timed, fewer go in mid-update, and waits allow for the queue. R19's bound of 8 s is unchanged. The three were measured only together, in part `busy`, on four seeds, with an outbox of 60:

| round trip | before | after |
| --- | --- | --- |
| 0.3 s | 20 are saved in the 78 s of coverage | All in 64 to 65 s, but only 57 on one seed |
| 1 s | All in 58 to 59 s. On seed 927451 no outcome is heard for 32 s. | All in 69 to 74 s. On that seed the longest silence after the first outcome is 7 s. |

## The check itself

- All nine excused cases of P20 were restores that 0.6.2 made, before the upgrade. Their history is no longer judged. The excuse now covers only a phone that was lost before its first sync with 0.7.0.
- P43's excuse now covers only lines that neither the last phone nor any restore has had.
- P31 is exercised, by the part `speeds` and a probe of the dashboard.
- The excused cases of P1 and P8 stay. With its relay gone, nobody can tell a restored payer whether its payee was paid. The closes of `poor-relay` and `void-splice` have their own rows in the known issues.
