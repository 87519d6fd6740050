# The balance over HTTP did not add up

Found by a review of the promises (C1). With a purse, `total` was more than the sum of the other fields.

**Cause.** The answer lacked `purse` and `unconfirmed`.

**Fix.** It has both.

**Test.** `a_balance_with_a_purse_adds_up`, which failed before.
