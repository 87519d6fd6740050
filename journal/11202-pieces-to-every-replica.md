# Pieces to every replica

**Problem.** A hello with three offers or more is cut into pieces, and those went only to the relay's first address. While a site is lost, a third of the leaders are elsewhere, so their phones' outboxes missed the hello.

| option | |
| --- | --- |
| Up to two pieces go to every address | The prototype. Saves of over 1,280 ms fell from 24.5% to 5.8% in a storm with longer outboxes. A link that has become narrow could get 7 kB, where the longest hello has 5 |
| **They go to every address if all together are no longer than the longest hello** | Taken. That is three offers, or four on a clean link, and the bound of `a_dial_that_goes_unanswered_repeats_only_its_short_hello` stands |

**Gain.** In the small storm of [11201](11201-offers-go-first.md), this change alone cut the saves of over 1,280 ms after the site's loss from 4.5% to 1.0%. Beside *offers first*, it took the p90 of that time from 1,015 ms to 769.

**Cost.** Such a wake sends four packets more, and about one wake in forty of that storm is such.
24 phones that had last seen a quick link woke at 8 kbit/s, each with a letter and an outbox of 1 to 40. With all three changes the slowest was paid in 20.9 s, where it was 20.0, and the audit was clean.
Of their 12 payments with nine blocks to live, five came too late to be saved, where three had.

**Test.** `a_usual_outbox_reaches_a_leader_that_is_not_at_the_first_address`.
