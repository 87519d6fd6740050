# A late tower and a silent one

**Found by** an independent test of groups of four, as X3, and left open in [5981](5981-a-tower-that-came-back-late-gave-its-share.md).
The only honest tower with a claim record came back in the last third of the window, while another was down. One mate said `Missed`, which a colluder might say too. So it waited a minute and gave the colluder its share.
A review added that a tower with no chain goes by its own last block, and so thinks that it is in time.

**Cause.** The wait ends on the ground that every honest mate that runs would have taken the record. The tower never asked whether that was still so.

**Fix,** in `Witnesses::allow`. With no second copy, a tower shows its share only to a mate that has the record, a minute after the first mate said so. All that time the others have been offered the record with a share or the key.
If by its own tip they would still take that, one `Missed` is a lie, as before. If not, one `Missed` is believed. The minute runs only while the tower has the tip.

[The model](12600-second-copies-model.rs) searches one record in a group of four, with a colluder that may say anything, and act in the last block before each deadline.

| Rule | One tower stops, twice | Two stop in turn, the second between exchanges | Two stop in turn, at any moment |
| --- | --- | --- | --- |
| 0.9.0's | Safe | **Theft,** X3 | |
| End the wait with the bare offers, at half of the window | **Theft,** with one stop | | |
| The one that is built | Safe, in 210,361 states | Safe, in 142,092 states | **Theft** |

The second rule was the first proposal. With one tower down, the colluder offers the record bare in the last block for that, and passes for a witness until it has the key. The two honest towers then need the wait, and it no longer ends.
Believing every `Missed` fails too, as the colluder would keep two holders apart. Ending every wait with the shares, whatever the mates say, would give up two holders that return late to a group that is otherwise down.

The theft that is left takes two faulty towers. One gives its share on the word of a witness. That witness stops before it has passed the record on, and the last block for shares comes before the third tower hears of it.

**Cost.** Two holders that are both away until the last third no longer claim if a mate says `Missed`. Each sees just what X3's tower sees when its colluder says `Held`: one holder, one refusal and one silence. So no rule serves both cases.
They have two towers down at once, which the promises exclude, and X3 has one at a time. A colluder could also win them already, by saying `Missed` itself.

**Tests,** in `cheats/witnesses/lateness.rs`. `a_tower_that_returns_late_as_another_stops` and `a_late_tower_that_lacks_the_chain` fail without the fix. `a_bare_offer_at_the_last_block_is_paid` plays the theft that the model found in the second rule.
`two_holders_that_both_return_in_the_last_third_still_claim` is now expected to fail. Its twin for five towers now has the colluder say `Missed`, and failed so before too. Two new tests have the holders return a little sooner, or beside silent mates, and are paid.

`cheats/witnesses/sites.rs` loses each of four sites with each colluder. It also has the two thefts on a shared site, which had no test (J41). In a group of five, a site that is down before the claim, or fails 8 s after it, costs nothing.
