# An upgrade moved the cutoffs of held payments

K117 and PC2. The promise check found it: after an upgrade from 0.6.2, a payment with the expiry 1,242 was refunded at block 59.

**Cause.** A cutoff follows from the expiry and the network's margins, and 0.7.0 made those 1,170 blocks longer. An upgrade from 0.7.0 changes no margin, and so no deadline.

| Design | Result |
| --- | --- |
| Add 1,170 to each held payment's expiry | A payee that vanishes in mid-claim then keeps the payment undecided past the expiry that its payer was given. |
| Keep the short margins for old payments | Not built. A new trunk's locks time out at X − 47, before the old cutoff. The claim window would be 5 blocks, so a short flood could rob the payee. And a wallet cannot tell an old letter from an anonymous new one, so a relay could do that to new payments too. |
| Drain with a fee that nobody can pay | Phones would learn that fee, and a rich one would pay it. |
| Drain with a directory that no phone gets | Chosen. |

**Fix.** `stop --force` of a whole network refuses while an old leader holds a payment. `apply` and `up` read a copy of each old replica's store, and refuse before they change a file.
`deploy drain-payments` gives each old replica a directory with the serial 0 and a fee that is higher by 1. 0.6.2 passes on only a higher serial, and rejects an offer whose fee is not its own. It delivers and refunds as before.

**Tests.** `an_upgrade_leaves_a_held_payment_its_cutoff`, `up_converts_nothing_while_a_release_before_0_7_0_holds_payments`. `releases/drained.sh` drains a running 0.6.2, and
`a_network_that_is_upgraded_by_the_changelog_pays_a_sleeping_phone` upgrades what it left. The first attempt failed there, as 0.6.2 refuses a directory file with today's keys.

**Cost.** The network takes no new payment during the drain: up to a day, or 30 if a payer chose that. `--move-cutoffs` skips it, for a network whose old release can no longer run.
Nodes that are started from configs of one's own are not checked, as their chain has been converted before a relay could refuse.
