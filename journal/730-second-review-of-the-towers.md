# A review of the towers' and the chain's last fixes

It covers [725](725-review-of-penalties-and-the-quote.md) to 729. They were read, and no new fault was found. Two gaps in their tests are closed.

- **A failed survey** puts its large remedies away. `a_survey_that_fails…` counts what the tower reads again at each block, and fails without that.
- **A rising flood** lowers what the funds pay for. Three coins take six full claims in a steady flood at 17, and three of them if it rises from 2 through 5.
  `a_flood_that_rises_does_not_lower…` is an expected failure, with that control. A fix must join the small pieces, while offers that may still confirm spend them. It was not tried.
