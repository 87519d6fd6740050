# Offers go first

**Problem.** An offer that missed the hello found the greeting's blank draft ahead of it. It rode on the state that settles that claim, and took four round trips.
Short-lived payments always miss it, as their expiry needs the true height. They are 1 to 2% of the generator's payments, and alone set the p99 of *saved* at 1.6 s or more.
[9541](9541-why-saved-has-a-tail.md) had left this, as three round trips missed the target of that time too.

## Two designs

| | the hello says that offers follow | **the phone refuses the draft** |
| --- | --- | --- |
| Who decides | The relay, before the link is measured | The phone, once it has timed its dial |
| Covers | What the phone knew as it dialled | Also a guess that the relay turns down, and a tap during the dial |
| On the wire | Two feature bits. A new field would have changed the token by which a new leader summons 0.9.0's apps | Nothing new |
| Waste | None | One draft that nobody signs |

The first was a prototype. It had a p99 of 1,059 to 1,102 ms where 0.9.0 had 1,829 to 1,895. Until it was kept from slow links, a wake at 8 kbit/s took 31 s.

The second was built. The phone sends `Refuse`, its offers, its guess, and `HashAhead` for the state after the guess. A relay that has that hash proposes the holds at once, with no wait for the letters' locks.
The blank draft follows as it does behind a hello's offers. Every step existed, so no rule of the channel changes.

- Only a phone whose dial was quick asks, and only once in a session. Otherwise a long outbox would keep an urgent letter waiting.
- If the relay cannot admit an offer now, as under its brake, the claim goes on without it.
- A letter from the payee's own relay is locked at once, and a relay sent no blank draft if all were. Behind a proposal it now does, or they would take a fifth round trip.
- A relay of 0.9.0 takes the refusal for an ordinary one. With the relay's half switched off in the simulator, both waits were four round trips. An app of 0.9.0 waits as it did.
  Both mixes were also run by hand with the released program, with a short-lived payment beside a letter.
- A phone took any greeting of several frames for a narrow link, and then held a missed outbox of over eight back. It now goes by its dial.

## What it gains

Five relays and eight towers in three sites played the storm at a sixtieth of its size, with a site lost at 24 s of 50. The builds played together on seven cores, once. The audits were clean.

| ms | saved p50; p99 | over 1,280 | paid p50; p90 |
| --- | --- | --- | --- |
| Before | 720; 1,734 | 3.9% | 1,382; 1,664 |
| This change alone | 723; 1,169 | 0.5% | 1,390; 1,686 |
| [Pieces to every replica](11202-pieces-to-every-replica.md) alone | 713; 1,559 | 2.1% | 1,365; 1,663 |
| Both, and [the longer wait for towers](11200-a-greeting-that-waits-for-busy-towers.md) | 715; 1,081 | 0.3% | 1,363; 1,565 |

**Cost.** The letters of such a wake take a fourth round trip, less the time of their trunk locks, which it hides. Beside a letter near its cutoff they take a fifth.

**What is left.** If the height comes after the greeting, the relay's blank draft crosses the offers on the way, and they ride behind it as before. That takes towers that are over 450 ms late.

**Not tried:** a short-lived offer in the hello. Its guess would have to be right to the block, and the clock could then stretch a hold by more than the eighth that is promised.

## Tests

New in `flights::outboxes`: `a_short_lived_payment_beside_letters_is_saved_in_three_round_trips`, `a_long_outbox_goes_ahead_of_an_urgent_letter_only_once`,
`offers_that_go_first_cost_a_letter_from_the_same_relay_only_one_round_trip`, `on_a_slow_link_offers_that_have_missed_the_hello_delay_no_letter` and `a_cut_at_any_moment_of_offers_that_go_first_loses_nothing`.
Each but the last was seen to fail with its own part of the change switched off. Of 1,100 fresh seeds with faults or cheats, one failed, and it fails without the change too: `--cheat relay --seed 7114043`.

Two tests had pinned the old order, and now pin the new one:

- `an_outbox_whose_long_hello_is_lost_is_offered_again_and_delays_no_letter` became `an_outbox_whose_long_hello_is_lost_goes_ahead_of_the_letters_one_round_trip_late`. The slow link's test keeps its old claim.
- `clocks::it_is_paid_as_quickly_and_its_payments_live_as_long` holds a phone with no outbox to three round trips. It allows a fourth only if an offer has followed the greeting, and that must be saved by then.
