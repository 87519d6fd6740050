# Short wakes on the narrowest link

Bug: K7

**Cause.** Once the small first batch of a long backlog was drafted, the relay showed 20 more letters. Their 2.6 kB went ahead of its signature, and more went ahead of the verdicts.

**Fix.** It shows no more until the second batch is claimed.

**Test.** `each_short_wake_on_the_narrowest_link_collects_some_of_a_large_backlog`.

**What failed.** Holding them only until the first claim put 25 letters ahead of its verdicts. Wakes of 21 s then got nothing either.

**Cost.** With over 80 letters at 8 kbit/s, the third batch comes about a round trip later.
