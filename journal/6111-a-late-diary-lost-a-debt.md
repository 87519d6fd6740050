# A diary that was read late lost a debt

An independent test restored a payee that owed a repayment while no tower was in reach. It kept the refunded payment (c3-twice-3).

**Cause.** The wallet followed the close with no payment, and wrote that the channel was over. When it read the diary, its own word counted, so that channel's open payments were given up.

**Fix.** A channel that the wallet still has counts as the lost phone left it.

**Test.** `a_debt_that_only_the_diary_has_is_handed_back`.
