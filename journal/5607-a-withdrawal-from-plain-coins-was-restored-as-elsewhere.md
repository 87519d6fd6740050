# A withdrawal from plain coins was restored as elsewhere

This was a known issue (K9). The diary had the withdrawal's id, and nothing by which to find it on chain. It now has [the coins](5600-the-chain-ends-a-lost-phones-transfers.md). The test is `a_withdrawal_from_plain_coins_is_restored_as_withdrawn_or_cancelled`.
