# An abandoned relay kept its trunk locks

**Found by** an independent test of the core.

**How it showed.** Twelve traders accepted a ticket each, and had one wake that was cut before the reveal. Their relay started on old disks, and was abandoned. They moved and synced until the cutoff, and 5 to 7 were never paid.

**The cause.** The short wake had left a trunk lock, and a payment moves only once that is back. Its receiver must waive it, and a relay with old disks ignored each `Recall`.
It could not have answered either: its disks lack the state that its peer has published.

**The fix.** A lock's script follows from the trunk's terms, the hash and the expiry. So the payer's relay names those in `WantWaiver`, and the abandoned relay finds the output in the published commitment and signs.

- The payer's relay asks as soon as the trunk is published, and keeps the waiver in reserve. A first plan asked only once the payee had moved. But the abandoned relay forgets the trunk after two penalty windows, and its operator may remove it.
- It uses the waiver only once the payee has moved, and the chain has not shown the preimage. A payee that claims on chain was paid by the abandoned relay, which may not know that.
- An abandoned relay also answers the recall of a payment whose lock has gone with a breached trunk.

**Rejected.** The payer's relay could offer a second lock while the first stands. But whoever has the abandoned relay's keys could then take both.

**Tests.** `a_payment_follows_a_payee_that_was_cut_off_in_mid_claim` and `it_follows_a_payee_that_wakes_only_after_the_abandoned_relay_has_gone`.

**Cost.** If the lost records had paid the payee, and the payer's relay never heard, the abandoned relay bears the loss. It did at the lock's timeout too.

**What is left.** The relay must run while its trunks close, and its disks must know the trunk. Otherwise the lock stands until its timeout, and the payment is refunded.
