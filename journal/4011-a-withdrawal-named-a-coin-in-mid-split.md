# A withdrawal named a coin that its relay was splitting

`a_withdrawal_whose_coin_has_long_been_undone_is_not_replaced` failed once in CI, at its first withdrawal: another transaction had spent the order's coin.
By reading, the new relay still had only the faucet's coin, as a restart of the chain had dropped its split from the mempool. The order named that coin, and the split was then made again.
`deploy withdraw` now waits, for up to 20 s, while the relay has only one coin. No test forces that order of events.
