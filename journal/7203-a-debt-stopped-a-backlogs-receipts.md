# A debt stopped a backlog's receipts

A known issue. A payee on a slow link owed a repayment, and was lost in mid-backlog. The payments that had no page were restored as *elsewhere*.

**Cause.** On a slow link, one receipt says that an update hands nothing back. The wallet left it out whenever it had a debt, even if the update did not repay it.

**Fix.** The update itself decides. One that does repay renews each pending payment's receipt, as on a fast link. At 8 kbit/s, that costs this one update 0.4 s for every ten payments.

**Test.** `a_payee_that_owes_a_repayment_and_is_lost_in_mid_backlog_has_received_all`.
