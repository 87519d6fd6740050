# A height from a spent answer

Bug: new, found by the tester of the core

**How it showed.** Towers lost the chain while a phone slept in its top-up. Its next payment expired as much earlier as the outage was long, and was refunded. Reveals went by that height too.

**Cause.** A tower says `Spent` however long ago it lost the chain. For a spliced channel the wallet counts that as good, and carried its height into the new channel.

**Fix.** No answer for a spliced channel gives a height. The new channel starts with the tip that the wallet has read from the chain, as old as its question.

**Test.** `takes_no_height_from_towers_that_have_lost_the_chain`.

**Cost.** A phone that ends a splice before the chain has answered in that wake waits a round trip for the new channel's towers.

**Left.** A tower counts as fresh for 3 s after it loses the chain, so a payment can still be two blocks short.
