# Money that may go back stays with the wallet

**Problem** (the rest of K5; check-outcomes-1 and -2, from an independent test of payments' outcomes). A payee kept a refunded payment of 300,000 if it ran `leave`, or was restored and spent it.
It also did if it was restored after its close, or was lost just before it repaid.

**Cause.** Only the open channel held pending money back. Plain coins, a friendly close and a restored channel did not.

**The rule.** `held_back` counts every claim that the wallet is proved to have, and that may go back. Nothing that moves money takes it.

- A withdrawal or leave from plain coins keeps it as change.
- A friendly close has one output for the phone. So it pays the wallet's own key, and the leave goes on from that coin.
- The leave stays in force. A delivered payment is sent on, and for a refunded one the wallet opens a channel, repays and leaves again.
- A restored wallet holds a payment back once the close has proved it.

**Restores.** A phone signs a repayment in a later channel only once towers have a page that says so. So a whole diary without that page proves that nobody has repaid.
A debt's line names the last state that had its money, and a restored wallet repays if just that state was published.
The payee still keeps the money, at its relay's cost, if towers have lost pages, or if the phone signed a further state and was lost before that state's page. It cannot then know whether it has repaid.

**Not chosen.** A `leave` that waits for the verdict would keep all the wallet's money behind a dead relay for up to 60 days.

**Tests.** `flows/expiries/debts.rs`; the four new ones failed before. The simulator no longer excuses any payment that a restored payee keeps.

**Cost.** Such a leave pays 700 for each sending, and exits with 1 until the verdict comes. A repayment in a later channel takes one more round trip.
