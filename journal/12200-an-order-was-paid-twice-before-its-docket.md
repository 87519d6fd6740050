# An order was paid twice before its docket

**Found by** an independent test of [dockets](11300-received-waits-for-a-docket.md). 0.9.0 has it too.

**How it showed.** A trader's uplink ended right behind her reveal, and the buyer saw *delivered*. She lost her phone, and her relay was abandoned. Her restored wallet had the money and no line, and took a second payment for 5 of 11 orders.

**The cause.** The relay acts on the reveal alone. The docket and the page both followed it.

**The rule.** No reveal for an order leaves ahead of what tells a restore of it.

- A *herald* has the claim's first diary entries. It lies among the dockets, as those go to the claim's own towers, on the same ordered links. So a tower that gives its share has had the herald, and nobody waits for an answer.
- The docket goes ahead of the reveal too, so the usual cut leaves a line that says *received*.
- While a relay that had the lost phone's channel is silent, a claim that has ended unproved counts for its order. The order says `unknown`.

**What failed.**

| Tried | Why not |
| --- | --- |
| Only the docket ahead | The relay files it only if the session lasts until the verdict, and the relay does |
| The docket ahead on a slow link too | The docket of 48 notes takes 8 kbit/s many seconds, and short wakes collected nothing |
| Counting every unproved claim | A trader whose own breach had undone a claim then declined the next buyer, though her relay had said so |

The herald's 0.7 s cut one test's wake just before its reveal was through, and no later wake of 20 s then collected the sale. Sending no herald that towers have already did not help, though it stays.
The trace showed an older fault: a reveal with no gate shared its frame with a docket of 8 kB, so the relay never got either. Such a reveal now ends its frame, as a gated one does.

The diary's own page was not used. It goes to another group, and on a slow link it waits behind earlier pages.

**Cost.** A claim with a payment for an order sends one more page, of about 650 bytes on the link. It adds no round trip. Other claims are unchanged.

**What is left.** A relay can drop a herald, and towers with no shared room refuse it. The page that follows the reveal is then the first to tell of the payment, as before. A relay of 0.9.0 skips heralds.

**Test.** `an_order_is_paid_once_though_its_trader_and_her_relay_are_lost_right_after_her_reveal`.
