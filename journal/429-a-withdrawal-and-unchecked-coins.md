# A withdrawal and unchecked coins

Bug: K19

A withdrawal that was ordered against plain coins, and that a funding overtook, was cancelled because "the channel has too little". The wallet had the rest in a coin that it
had not yet seen on chain in that wake, and counted that as none. The simulator had been taught to excuse the message from any restored wallet.

The withdrawal now waits while unchecked coins would make it up. The check now passes the message only if the chain and the channel then had too little, as when another copy has spent the coins. Seed 30072428 no longer takes that path, so the test scripts it. Its first two versions
passed without the fix, as the coin was paid out before the funding was final.

The other half, a withdrawal that confirms after `cancelled`, is in journal 565.

Test: `an_overtaken_withdrawal_waits_for_the_coin_that_the_funding_left_out`.
