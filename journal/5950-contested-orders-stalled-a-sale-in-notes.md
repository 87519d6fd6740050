# Contested orders stalled a sale in notes

An independent test of waits found c2-waits-1, a result of [5400](5400-a-sale-in-notes-was-paid-in-part.md). Two buyers paid the same orders in notes, and a trader on a narrow link collected nothing in a whole wake.
The relay took the rival's letters, which the wallet keeps waiting, for unread ones, and held the winner's notes back for 40 s. The wallet gave the winner up sooner, and the next session began the wait again.

A wallet that has released notes now names each letter that it keeps waiting, with `Together`. The relay waits only for letters that are neither released nor named. A note's wait counts from its release, unless it has a lock already.
Keeping the notes back in the wallet would not do: it cannot tell the rest of a greeting from letters that the relay shows only after a claim.
Test: `a_rivals_notes_for_the_same_orders_hold_no_sale_up`. Cost: 32 bytes for each waiting letter, and no new message.
