# The credit in a rolling upgrade

Found by an independent test of the operator's tools, with one relay of 0.9.0 and one of this release.

| Find | Cause |
| --- | --- |
| A sale that was accepted before the upgrade was lost, if the upgrade stood still until its cutoff | A note needs a notice once it is spent, and each relay skipped the other's |
| After 1,024 new payments, held ones stayed pending | Unanswered notices filled the old relay's window, which verdicts share |
| A payment that the old relay saved could not be delivered after the upgrade | It saved against the last intake that it had stored, and the new relay kept no coins for that |

Entry 10500 had chosen to give the old notice no answer, as a payment can wait. A sale cannot, and nothing bounds how long an upgrade takes.

A relay now takes the old notice as 0.9.0 did, as a letter with no draw. It sends that form to a peer that has never granted credit. And it tells a peer that has never reported its draws an intake of 0, so new payments are rejected in both directions.

Between two new relays the old form can go only in the first round trip of their first link. Stating a real intake would keep payments flowing, but an intake is a level that no coins can be kept for (entry 10201).

**Left.** What the old relay saves while the new one restarts has no coins set aside, as in 0.9.0.

Test: `a_sale_is_paid_between_relays_that_know_only_the_notices_of_0_9`.
