# An empty statement of forgotten days

**Found by** the review in journal 6900 (K12). For days whose lines the diary had let go, a restored wallet gave a statement with no lines and a balance of 0.

**Fix.** A statement that ends before the sum brought forward is refused, with the day on which the history begins. If that sum is exactly 0 it has no line, and nothing is refused.

**Test.** `a_restored_wallet_gives_no_empty_statement_of_days_that_its_diary_had_let_go`.

The review's fix for K14 was rejected. A doubt can last for good, so a restored trader's honest sales would be refunded at their cutoffs, which is worse than a second payment that she can refund.
`a_restored_payee_takes_no_second_payment_though_its_diary_is_lost` shows the case.
