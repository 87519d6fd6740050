# A purse over the day's limit was filled in part

**Found by** two independent tests, of the clients and of their records.

**How it showed.** With 30,000 left of its day, a wallet was asked for a purse of 60,000. It locked 25,328, kept the wish, and then had a payment of 20,000 rejected.

**The cause.** The wallet checked a batch against the day's limit, and a purse only against a suspension and the largest payment.

**The fix.** Both ask `Wallet::left_of_day`. A purse needs that much for the notes that it lacks. The command and the daemon first have the relay say anew what was paid, as they do for a batch.

**The test.** `a_purse_that_would_pass_the_days_limit_is_refused_whole`.
