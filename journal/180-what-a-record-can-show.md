# What a record can show

## Problem

The manual promised more than the checker demanded. One close excused every later wait and early refund of both
phones, and one restart a whole stay. So "payments follow their payee" could have been false with a clean verdict.

## The promises

*Record* means a run's script, history and blocks. Where it shows nothing, the last column has what does.

| promise | page | record | the checker's kinds, or what else holds it |
| --- | --- | --- | --- |
| 1. Delivered once or refunded, by the expiry | README | Yes | `Stuck`, `TwoOutcomes`, `PaidTwice`, `WrongPayeeOrAmount`, `ReceivedNotDelivered`, `DeliveredNotReceived`, `DecidedLate`, `RefundedEarly` |
| 2. A saved payment survives | README | Yes | `SavedThenLost`. Only power cuts test `fsync`. |
| 3. Paid within 30 s | README | Yes | `NotPaidIn30s` |
| 3. Refused past the cutoff | README | In part | `PaidPastCutoff` sees coverage, not the moment of a release. |
| 4. A breach is penalized in the window | README | Yes | `Unpunished`, `ThiefPaid`, from the blocks |
| 5. No relay can steal | README | In part | `WrongBalance`, `MoneyNotOnChain`, `UnprovokedBreach`. The lab's only theft is a revoked state. |
| 5. Servers learn no secrets | README | No | The simulator's search of all that they store and receive |
| A payer hears at its next wake | Promises | Yes, new | `PayerNotTold` |
| Held payments follow a payee, even from a dead relay; old invoices work | Promises, Wallet | Yes, new | `NotPaidIn30s`, from `opened` |
| A restored phone has its balance and shows every outcome | Wallet | Yes | `SavedThenLost`, `DeliveredNotReceived`, `WrongBalance` |
| Silence and outages close no channel | Protocol | Yes, new | `NeedlessClose` |
| A payee with too little room is topped up, for nothing | Liquidity | Yes | `NotPaidIn30s`, `WrongBalance` |
| A refund returns the fee; a rejection moves no money | Wallet | Yes | `WrongBalance` |
| A relay punishes a phone's revoked state | Threat model | Yes | `Unpunished` |
| One dead replica or tower, or one old or empty disk, harms nobody | Replication, Towers | Yes | No excuse is given for them. |
| A replayed release changes nothing | Protocol | Yes | `PaidTwice` |
| A wallet reopens after a close | Wallet | Yes, new | `NeverReopened`. The manual gives no time. |
| Failover in 2 s, restart in 5 s, and the other figures | Scenarios, Figures | Yes, not checked | Each scenario's own targets |
| A repeated order is paid once | Wallet, Apps | No: a script taps each id once | The commands' tests |
| Two copies of a wallet; deposits, withdrawals and leaving | Wallet | No: scripts have no such events | The simulator, the commands' tests |
| Every other attack fails; relays lose nothing | Threat model | No | The simulator's cheats, and its check of money |
| Bad input costs only its sender; limits and quotas | Links, Towers, Fuzzing | No | Fuzzing, and each crate's tests |
| Events survive a crash; files are encrypted; logs hold no secret | Wallet, Apps | No | The commands' and the bindings' tests |
| Old data opens; restarts and replacements lose nothing; status and metrics are right | Formats, Operating, Monitoring | No | The fixtures, and the deployment's tests |

## What excuses a wait now

| excuse | before | now |
| --- | --- | --- |
| The payee's close | For ever | Until its next `opened`. Then its new relay must work, and its old one only if it was awake in time to release. |
| A close in mid-claim | The same | Only if the commitment on chain is current and has a lock |
| The payer's close | For ever | Only if this payment was then refunded early |
| A restart | The whole stay | The 30 s begin again. |

The lab's audit excuses more in the second and third rows.

## A wrong guess

`NeedlessClose` first wanted a lock in the published commitment, and found 19 of 43 closes needless. The phone signs last,
so a claim lock can stand in its commitment and not in the relay's. All 43 fell between a payment's deadline and its expiry, which is
now the test.
