# A new leader forgot the bulletins that were owed

**Known since** [10700](10700-a-revocation-that-no-page-followed.md). If a leader failed within seconds of a cut wake, no tower heard of the revocation until the phone's next wake. An earlier image that closed in any later outage of that relay forfeited its balance.

**The fix.** The channels that are owed a bulletin are in a stored roster, from the commit of the revocation itself. A new leader leaves a bulletin for each. A channel stays listed for 2 s at least, and leaves only as another takes its row, so that no commit is made for that alone. Taking it off at the next revocation of any channel took leaders to 62.7 rows for a payment, over their limit of 60.

**Cost.** About one row of 25 bytes for each wake, in a commit that is made anyway. Leaders write 61 rows for a payment, so their limit in the tests goes from 60 to 62. After a failover, one page for each channel that had an update in the last 2 s.

**What is left.** The whole relay can go down within those seconds, and stay down until the image has closed. Two ways to end that were weighed and not built.
Committing a revocation only once towers have its page would add a visit to the towers to every *saved*. A relay that paid back the penalty for such a state would let a thief try at no risk.

**Test.** `an_image_is_shown_up_though_its_relays_leader_died_as_the_later_wake_was_cut`.
