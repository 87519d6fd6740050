# Room for strangers

A new phone got any room that it asked for, up to 10 billion, at no cost. Even with none, each channel takes a reserve of 61,112.

| option | why, or why not |
| --- | --- |
| Room in proportion to what the phone brings | Kept, but not enough: it can withdraw for 700 and keep the room. |
| A share of the funds for channels that are not yet proven by use | Any proof can be bought with a payment to oneself. With none, honest phones fill the share for good. |
| Closing channels that are never used | Silence is no reason to close, and the phone may be honest. |
| **Bounds on all that is lent, whoever has it** | Chosen. It needs no guess at who is a stranger. |

New phones get room while the funds are twice what is lent, and a channel while they are an eighth of it. A phone with no room loses
only a top-up at its first payment.

With 300 strangers at once against 22.5 million, those that brought nothing got 2.0 million of room. Those that brought 300,000 got 10.2
million, and 137 of them no channel. The relay kept 1.8 and 2.1 million, and topped up its own phone. The first bound is a third in
a trickle and a half in a burst, as coins count as funds until their funding confirms.

Strangers can still fill the bounds, and so turn new phones away to other relays. Scripts promise every phone `phone_inbound`, so the
lab sets `assured_room`. `up` and `deploy` do not.
