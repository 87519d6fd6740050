# Waiting for what cannot come

Thirteen of 50,000 seeds had a late refund, a payee that waited over 30 s, a missing place or a close with no cause.

| seeds | cause | fix |
| --- | --- | --- |
| 2004864 | A restored file listed its last state twice, once from the backup and without signatures. That copy was found first, so the claim had no second stage. With nothing to offer the close looked finished, and the wallet showed *lapsed* for a lock that stood | The signed copy is used, and such a lock is followed to its timeout |
| 2006180, 2027784 | The phone's own revoked state had an empty vault, so no penalty ever came. A pending claim waited two windows for it, while the relay had offered the letter again | Such a claim ends once the commitment is final. The result is the same as before, only sooner |
| 2023624, 2032402 | A payment that stayed queued kept a moved phone from visiting the relay with the letters of its published lock | It delays a visit by one pause |
| 2018611 | Two of three direct links to towers broke. The phone gave a request up only when all had, waited 3.4 s of its 5, and closed | It gives up once no quorum is left. In a script it now rides out 14 breaks, where 8 closed the channel |
| 2006031 | The check judged a delayed upload by the next state's locks | The check |
| Six more | A lone relay restarted while no tower answered, so R24 kept it from closing over a stalled claim. It refunded at the expiry, in doubt | The check. Promise 1 held |

The first guess for the six was a seam between the start-up question and the cutoff's chain read. Letting such a relay publish was
rejected: the only other party that knows the channel's state is the phone that has vanished.

## Changed checks

- **A refund in doubt needs a cause.** A relay that may not publish counts at any height from the cutoff to the expiry, as an outage does. At first it counted only
  at the expiry, but one that is freed two blocks earlier is too late for a commitment and its window. It excuses no late decision.
- **A link that the weather breaks is a disturbance at that instant.** Weather was sampled every 490 ms, which missed breaks just before it cleared.
