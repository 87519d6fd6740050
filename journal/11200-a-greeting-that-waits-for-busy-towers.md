# A greeting that waits for busy towers

**Problem.** A greeting waited 150 ms for its towers. Without their height it drops the hello's offers and has no blank draft, and the phone asks for the height again.
In the last full-size run of 0.9.0 a visit to towers averaged 160 to 285 ms after the site's loss. So the wait gave up just when towers could least afford a second question. A study of the waits' tails found this.

**Change.** It waits 450 ms. Three relays played 40 payments a second, with every answer of a tower 200 ms late. The builds played together, once.

| ms | paid p50; p99 | saved p50; p99 |
| --- | --- | --- |
| Before | 1,779; 2,034 | 2,052; 2,115 |
| This change alone | 1,675; 1,963 | 897; 1,852 |
| [Offers first](11201-offers-go-first.md) alone | 1,768; 1,913 | 2,051; 2,112 |
| Both, and [pieces to every replica](11202-pieces-to-every-replica.md) | 1,680; 2,011 | 897; 1,380 |

The study's prototype had the same figures, and half as many questions to towers.

**Cost.** If a group has fallen silent and its relay does not know yet, a greeting is 300 ms later. Towers that take over 450 ms still cost an outbox two round trips or more.

**Tests.** `towers_that_are_a_little_late_cost_a_wake_no_round_trip` is new. `an_offer_that_waited_for_the_height_is_timed_from_the_hello` failed on the change, and showed an older fault of the relay's stopwatch:
it timed an offer from the hello only if the height came after the phone's answer to the greeting. It now does so whenever the greeting has left without the height.
