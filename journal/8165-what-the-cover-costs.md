# What the cover costs

A review of [coins for all that is saved](8160-coins-for-all-that-is-saved.md) judged three costs.

**Lying peers.** Each peer's quota was seven eighths of what the others left, so two liars left a sixty-fourth, and more left nothing.
Now all peers' letters together leave an eighth of what the relay does not owe. Half of that is for its own phones, and half is shared out among peers with few letters.
The stored quota is now the intake, as stored quotas must fit beside each other until the cover is read again.
Test: `letters_that_two_peers_make_up_stop_no_payment`. The intakes are an eighth smaller for it.
The fee that is kept for each letter's top-up is bounded only by the number of phones.

**Outages.** A peer gave up on an inquiry after 8 s, but the promises allow a relay 10 s to recover. It now asks for 20 s.
Statements are stored, so a new leader asks nothing more than the old one. Only a relay that has never had a link to a peer lacks one.
Tests: `covers/failovers.rs`.

On real processes, `one-way --scale 0.25` with seed 41 has 2,610 payments. Each row ran once on a very busy machine, and the new program was a debug build.

| fault | program | rejected | refunded | pay to saved, p99 |
| --- | --- | --- | --- | --- |
| One replica of every relay is killed for 20 s, each of the three in turn | now | 0 | 0 | 0.7 s |
| `--dead 2`: a whole relay is dead for 72 s | 0.8.0 | 0 | 0 | 0.7 s |
| The same | with 8 s of inquiries | 35 | not noted | not noted |
| The same | now | 0 | 0 | 18 s |

With a dead relay, the audit counts payees that waited for it: 182 now, and 184 on 0.8.0.
The last zero is no promise. Offers beyond the intake waited for the relay's return, and a longer outage rejects them.
That stays: the only other choice is to save what the dead relay may be unable to deliver, and a refund after a ticket is worse than a rejection.

**Payments within a relay.** Their limit is just under 10,000,000,000 by default, which is about the default `max_room`. No payment in the manual comes near it.

**Tests.** In `two_peers_whose_caps_do_not_fit_together`, the second payment no longer fitted at once, nor 15 blocks later, when the relay opens its trunks again.
It is now offered in each block until it fits. Its amounts and its 30 s are the same.
`payees_that_sleep_on_top_ups` was tried with 30 s. Its payee waits 62 s at that full relay, so it guards against a refund, and not against lateness.
`three_tight_relays_pay_a_backlog` was expected to fail, and now passes. It counts only saved payments, and tight relays may now save fewer.
