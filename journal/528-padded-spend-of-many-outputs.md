# One padded transaction took a tower's memory

Bug: chain 6

The chain answers with the whole spending transaction for each outpoint, and the client kept every copy. One spend of 3.5 MB over
512 breaches took a tower to 1,851 MiB.

**Fix.** A `Spend` shares its transaction. Once the client has one, it knows the answer for every outpoint that it spends, and does not ask again.
Nothing changes on the wire or on disk.

**Tests.** `a_spend_of_many_outputs_is_kept_once`, and the tower's `one_large_spend_of_many_breaches…`.

**Left.** A cheat that pads a spend for each breach still fills a tower's memory, for about 260,000 in fees for each MiB, or nothing with a miner.
`many_large_spends_do_not_take_a_towers_memory` is an expected failure. The chain would have to send only what planners read, and bound a block's bytes, as a follower holds each block whole.
