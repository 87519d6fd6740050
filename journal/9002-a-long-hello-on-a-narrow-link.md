# A long hello on a link that has become narrow

**Overturned** by [9340](9340-offers-are-risked-once.md).

This overturns the 16 offers of [9041](9041-a-long-hello.md), and its end of "all or nothing".

`a_full_outbox_does_not_keep_a_phone_on_a_narrow_link_from_being_paid` failed once in CI, and passed three times alone. Its script was then played four times for each
program, for the wait itself. The phone was last on a wide link, so it risks a long hello, and it wakes at 8 kbit/s with one payment to collect.

| wake to paid, s | 16 queued | 100 queued |
| --- | --- | --- |
| No long hello (1bf32d0e) | 13.4 to 13.5 | 13.4 to 13.5 |
| 16 offers, sent twice | 29.4 to 29.9 | 34.9 to 36.5 |
| 16 offers, sent once | 24.1 to 24.3 | 29.2 to 29.4 |
| Eight or none | Not played | 13.4 to 13.5 |

So the long hello broke the third promise. Now it carries a whole outbox of up to eight, or nothing, and its pieces are copied only if there are two.
With five or eight queued, the wait is 18.4 to 20.3 s, which is still up to 7 s more than before.
A longer outbox goes as it did before, and loses the gain that 9041 gives for 60 payments. `the_rest_of_a_longer_outbox_follows_a_round_trip_later` went
with that, and `a_longer_outbox_risks_no_bytes_before_the_greeting` has the new rule.

**Tight relays.** In the same run `three_tight_relays_pay_a_backlog_between_them_within_30_seconds` waited 31.0 s. Its phones have 14 payments each, and the wait
is a chain of trunks that open and top-ups, of two blocks each. The change above takes those payments out of the hello again. That mends nothing in the trunks:
with twice as many mixes, 4 of 48 took 31 to 35 s on e4b12fac. The known issue on relays that are nearly full covers it.
