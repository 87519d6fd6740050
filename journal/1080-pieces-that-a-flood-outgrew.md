# Pieces that a flood outgrew

Bug: towers 5. Found by the review in [730](730-second-review-of-the-towers.md).

**How it showed.** Three towers' coins paid for six full claims in a steady flood at 17, for three if it rose from 2 through 5, and for none if it rose from 5.

**Cause.** An offer took one coin. The pieces that were cut at a lower rate were too small, and many lay in offers that could no longer confirm.

**Fix.** Where no one coin will do, a claim or a late penalty takes up to 64: its own, and then the largest free ones. In its last blocks, unless the tower's offers are confirming in
time, it also takes over the coins of offers below the going rate. It pays for their stuck cuts, and for the offers that it replaces.

**Not chosen.** A transaction that joins the pieces first: it would pay to replace the old offers, where the new offer's own fee does that for nothing.
Taking coins over at any time: in blocks that are full of its own claims, a tower would outbid itself.

**Tests.** `a_flood_that_rises_does_not_lower`, `pieces_are_joined_for_the_claim_records_of_an_older`, and `a_claim_takes_over_the_pieces`, which fails with free coins alone.
In 96 runs of 4 to 24 claims, eight floods and both ledgers, none lost more than before. The claims lost fell from 402 to 123.

**Cost.** 58 virtual bytes for each further coin.

**Left.** At the edge of the funds, a rising flood still lost up to two claims more than a steady one. A bid that is raised above the quote after a miss takes only one coin.
