# The testers' other leads on the wallet

## Real, and left

| What | Why it stays | Test |
| --- | --- | --- |
| A hold that has come back on chain is spendable and also `sending`, with a `closed` line for its amount, until its relay tells the outcome. | The total is right. `leave` waits on `sending`, and a refund is shown only with its outcome (R5). | `a_hold_that_has_come_back_on_chain_is_not_also_sending` |
| A superseded file that first reads its close when that is over shows the payout as `on_chain`, though the restored wallet has spent it. Found while reducing the last lead below. | Nothing asks the chain about that coin again. The fix changes when a wallet reads the chain. The file is read-only, and says so. | `shows_no_coin_that_its_successor_has_spent` |

## Dismissed

| Lead | Why |
| --- | --- |
| The folders above a first wallet's key and mark are not synced. | Fixed in [1110](1110-a-first-wallets-folders.md). The rest of its kind is [1440](1440-a-new-networks-files.md). |
| `close --unchecked` on a copy keeps its old `leave`. | Fixed in [1101](1101-a-takeover-revived-an-old-leave.md). |
| `deposit` returns before it calls a `leave` off. | Fixed in [1102](1102-a-deposit-after-a-cut-leave.md). |
| Any refusal of a probe but a missing input counts as "the chain has it". | By reading: the ledger looks for inputs before all else but a transaction's form, which a probe passes. An input that is already spent exists too. A request that is refused as a whole gives no answer. |
| The time that idle letters have waited outlives their channel. | By reading it does, if the relay never answers during the close. The phone then goes to another relay up to 20 s sooner, and its invoices follow. Signing a funding clears the sum, so it closes nothing. |
| A superseded file shows `closed` with a payment's amount. | Reproduced with a payee that is restored in mid-claim: the payment is *elsewhere* and changes nothing, and the close has its amount. That is true, as the close paid it and this file hears no verdict. One tester's negative amount was not reproduced. |

## Not examined

A withdrawal's "reversed -1" after a restore, a repeat after a kill and a lost lock ([1028](1028-a-report-and-a-power-cut.md)), a late `Signed` for a void coin,
a tower with an old directory that ends a round, and the rank of guessed forwarding records.
