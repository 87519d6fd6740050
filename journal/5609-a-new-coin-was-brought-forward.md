# A new coin was brought forward

This was a known issue. A coin that a restore found was a deposit only if it was exactly what the diary left unexplained. The diary now names the coins at the address, and any other is a deposit, if at least so much is unexplained. It names none if there are over eight, or if the wallet has coins and no channel, as change could then pass for a deposit. The test is `a_new_coin_is_a_deposit_though_other_money_is_brought_forward`. A deposit writes about 40 bytes more.
