# A returning relay paid and refunded

**Found** by an independent test of deadlines (WAIT-1). Two replicas of three crashed as a payee revealed, and came back after the expiry. The payer was refunded 500,000, and the payee kept them.

**Cause.** The relay closed over the claim lock and refunded at once. Towers claimed for the payee, whose wallet repaid only in an open channel.

**Fix.** [A debt follows the wallet](4406-a-debt-follows-the-wallet.md). The relay still closes: a payee that has not heard its towers' answer by its deadline can neither reveal nor cancel, so its channel would stand still for good.

**Test.** `a_relay_that_returns_after_the_expiry_does_not_both_pay_and_refund`.
