# A second faucet coin after a restore

An independent check of clients' records found that an equal `deposit --faucet` drew a second coin after a restore (R5). Its id was random, and only the lost file had it.

The id now follows from the words and the amount, so the chain gives the same coin. The command exits with 3 if that coin is spent, or the wallet has it. A coin that 0.7.0 drew is known only to the file that drew it.

**Test.** `a_restored_wallet_draws_no_second_coin_and_its_old_file_keeps_its_statement`.
