# A debt follows the wallet into its next channel

**Problem** (K5, a known issue). If the payee's relay is out from a reveal until the expiry, the payer is refunded though the payee has been paid.
The wallet handed the money back only in the payment's own channel. After a close it showed *lapsed*, and kept it.

**The rule.** The end of a channel decides whether the wallet still has the money (`records/debts.rs`). If it has, the payment moves into the next channel, and `HandBack` repays it there.
That relay needs no record of the payment, as the update only takes money from the phone. If that channel closes too, its commitment decides again.

| Other options, not built | Why not |
| --- | --- |
| A withdrawal on chain | It costs 700, which is more than many payments. It needs an address of the relay's, and stops the channel |
| Paying only the relay that lost | A payee that closes on a dead relay has moved. The new relay books the sum as recovered, so the operator's books net out |

**Restores.** A relay can show a token twice, so a restored wallet must know that no earlier phone has repaid. It knows that if the channel closed after the restore, in a state that its receipts cover.
Otherwise it keeps the money, and shows *elsewhere*.

**What is still assumed.** The refund is due at the expiry, and by then the payee holds a signed claim. So only the payee can undo it. If it did so on a relay's word, that relay could keep any delivered payment. So the payer's token is needed.

**Tests.** `flows/expiries/debts.rs`, and `does_not_keep_a_refunded_payment`. The simulator no longer excuses a lapsed payment that is kept.

**Cost.** One new message. Until its relay has been upgraded, a wallet holds the debt back, and cannot leave.
