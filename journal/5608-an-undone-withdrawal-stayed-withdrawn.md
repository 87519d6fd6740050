# An undone withdrawal stayed withdrawn

This was a known issue (K135). The books followed an undone splice, and not an undone payout from plain coins. Its test also showed that the payout's change stayed in the balance, as it passed for a deposit that had yet to confirm. The books now follow the payout until it is buried, and its change counts only while the chain has it. The test is `a_withdrawal_from_plain_coins_that_a_deep_reorg_undoes_is_no_longer_withdrawn`.
