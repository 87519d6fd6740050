# A lowered cap cost a payee two blocks

With sixteen offers in a hello ([9340](9340-offers-are-risked-once.md)), `three_tight_relays_pay_a_backlog_between_them_within_30_seconds` waited 31 s again, as in [9002](9002-a-long-hello-on-a-narrow-link.md).
The hello only changes the order of the payments. The traces showed two wastes, each of a round of funding.

1. A relay asked for the cap that a released payment needed, and its peer named a smaller one. If the relay could use any trunk for its other payments, it took that one, and asked again two blocks later.
   It now insists at once. That takes no block, and it can still take the peer's last bid.
2. A top-up for peers' letters left the relay the coins for the largest letter's cap, even if a trunk had that cap already. So a payee got its room in several splices.

The test's 24 mixes were used to choose the rules, and 48 more were run afterwards.

| | late, of the 24 | late, of the 48 | their mean | their longest |
| --- | --- | --- | --- | --- |
| Before | 2 | 5 | 20.7 s | 43 s |
| The second rule alone | 1 | | | |
| Both | 0 | 3 | 19.4 s | 33 s |

So nearly full relays are still late at times, which is a known issue.
