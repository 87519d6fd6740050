# The registrar's seats follow the relays' reports

**Found by** independent tests of the clients, of their records under faults, and of the operator's tools.

| How it showed | The cause |
| --- | --- |
| The registrar could not reach one relay for 15 s, so a new wallet opened at another. All payments to it were then refunded | The first relay sent its claim when the link came back, and the last claim to arrive won |
| A payer moved, was refunded at her old relay, and still could not pay | That relay was asked again only if it had reported a balance |
| Her relay hung, she moved, and it came back. Her money then counted twice, and for good if it was abandoned | It reported before it had read the close, and then only when she next woke |
| After `registrar recover`, a wallet that had moved paid its day's limit again | The census named wallets with no usage |

**The fix.** One `Report` has all that a relay knows of a wallet. A relay sends it in the census, and for a wallet that has left whenever it changes. It keeps a stored list of those wallets, looks at 256 of them in each block, and drops one once it has no channel and no undecided payment. It reports only on a fresh tip.
The home gets each relay's usage apart, so it counts no balance at one that has ended, and keeps what a recovered registrar does not know yet.

Claims are ordered by the height at which the phone called, and a report's channel counts as a claim from the height of its signing. A claim with no request and no channel behind it is not sent.
The report also carries what the wallet has heard of its limits ([10501](10501-no-limit-takes-an-accepted-sale.md)), so a move does not undo the hearing of a suspension.

**What was not chosen.**
- Ordering claims by the hellos' ranks. The phone chooses those, and a restored wallet can have a lower one than its lost phone had at a relay that is down, and so never become the home.
- Hooks at each refund and each change of a channel. One loop that compares misses no cause.
- Having the home watch the old funding on chain. A relay that reports a balance and then fails before the close still counts until it is back or has ended.

The link's hello now names its version, as 0.9.0 could misread the new messages.

**The tests** are in `sim/tests/flows/passes/seats.rs`.

**The cost.** A move takes the registrar one more write. A wallet with a balance elsewhere no longer costs it one at each hello.
