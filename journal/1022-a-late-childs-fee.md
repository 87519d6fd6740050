# A late child's fee

Bug: from the review in [711](711-review-of-claims-signed-whole.md)

A claim's child that confirmed after its payout was counted was followed twice: as part of the close, and as a spend of the wallet's coin. Each showed its fee.

Once a payout is counted, it now stays in the close's report, and its child is only the wallet's own spend. The other way round fails, as the first answer of a wake shows the coin's spend before the close is read.

Test: `a_child_that_confirms_late_has_its_fee_shown_once`. It costs nothing.
