# Take-backs closed honest phones' channels

Bugs: faults of [816](816-unused-top-ups-are-taken-back.md). The first was in 8 of 6,000 random runs (seed 92000238).

| How it showed | Fix | Test |
| --- | --- | --- |
| One lapsed top-up of 400,000 cost a phone its channel, as most of the relay's money was in trunks | The share is a quarter of the funds, the trunks and the loans together | `honest_runs_with_lapsed_top_ups` |
| A phone that was awake was closed on | A waking phone with no letters gives the room back by a splice. One that is awake, or has used its channel since, has the full two hours | `a_payee_that_is_in_touch` |
| A top-up's record outlived its channel, so the payee lost the next one within minutes of a true top-up | It goes when its room does | `does_not_cost_a_payee_its_next_channel` |
| Past the loss bound, the phone then got no other channel | It keeps its place | `whose_channel_its_relay_took_back` |

A stranger gains nothing by the longer wait: a letter that lasts always had those two hours.

**Costs.** Strangers can keep more room for good, where much is in trunks or lent. A lapsed top-up of 50,000 or more costs its relay a splice.

**Left.** A payee that sleeps in a lapsed top-up looks just like a stranger that does, and so does one with a lasting false letter. Either loses its channel once stale room is over the share,
and a lying peer can bring that about (`a_made_up_letter_does_not_cost_an_honest_payee`).
