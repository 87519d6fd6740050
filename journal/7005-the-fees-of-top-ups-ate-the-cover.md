# The fees of top-ups ate the cover

An independent test of the core found it, with no fault. A relay saved a peer's 600,000, and then filled up with wages for 150 of its own phones.
Their top-ups cost 356,000 in chain fees, so the 600,000 could never be paid, and was refunded.

**Cause.** The cover kept the fees of one funding, however many it owed.

**Fix.** It keeps 2,000 for each payment whose payee lacks room. A till's thousands of payments share one top-up, so that counts for at most 1/32 of the means.

**Test.** `the_fees_of_many_top_ups_leave_the_stake_of_a_peers_letter`.

**Cost.** A relay saves up to 3% less between its own phones. A full relay whose wages average under about 45,000 can still spend more on fees than it has kept.
