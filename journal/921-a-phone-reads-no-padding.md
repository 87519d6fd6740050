# A phone read all of a spend's padding

Bug: chain 7, what 520 left

A relay padded a spend to 4 MB, and a phone at 64 kbit/s saw no tip for 8 minutes. One spend of many watched outputs also came once for each, up to 1 MiB.

**Fix.** A phone asks with a new request, in whose answer each spend comes once. A padded one comes in part: its txid, its first input, its first four outputs and its last, and each asked input with its
secrets and the output at its place. Whatever pays a phone is signed whole, and so is small, or by `SINGLE|ANYONECANPAY`, which fixes that place. Wallets and the resolver take the txid from the `Spend`.
The simulator's phones get the same parts.

**Dropped on paper.** Leaving out only witnesses keeps the txid, and leaves 1 MB. Sending a spend whole if it pays the phone lets a cheat add dust. A fixed limit either cuts a phone's own
large claims and sweeps, which it may have to offer again, or lets a cheat fill it for each hold. So the limit grows with what was asked.

**What failed.** The first version left out the last output, in which a tower returns the unused budgets.

**Tests.** `a_phone_learns_of_a_spend_without_reading_its_padding`, unmarked; `padding::` in the chain; `a_victim_finds_its_payouts_in_a_padded_penalty`.

**Costs.** A byte for each output that is asked about. A wallet needs a chain of 0.6.0. After a reorg a phone cannot offer somebody's padded spend again, and makes its own.
A gift among the padding is not in the close's report.

**Left.** Each spend may still take about 8 KiB, so a relay that takes 100 holds one by one makes a look take 100 s at 64 kbit/s. `many_spends_with_a_little_padding…` is an expected failure.
A coin that a relay names in a funding may show 500 false secrets, and take 48 kB.
