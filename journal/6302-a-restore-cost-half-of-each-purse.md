# A restore cost up to half of each purse

K1 was a known issue, and an independent test of the wallet found W7. One purse of 5,000 lost 700 at a restore, and three lost about 7,500.

There were two causes. The reserve paid for the spends of up to 57 holds, and of none if there were more. Two thirds of a purse's notes were then not worth taking, and stayed in the balance until the close ended.
And each purse's payout cost 700 to take into the next channel.

| option | result |
| --- | --- |
| Share out the split's 12,000 | Not built. It gives each note of three purses 72 of the 104 that it needs, and those of eight purses nothing |
| A larger reserve | Not built. It ties up capital in every channel |
| No output for a small hold | Not built. The chain could not show that hold's fate, and a payer would keep what it had paid |
| Holds also get the budgets that no claim lock has | Built, as the kind `PrepaidPhone`. The reserve is as before |

With up to 57 holds, the new kind has the same commitments as the last. Beyond the cost of their inputs, more holds get 3,200 between them, which is what a modified phone could already keep.

With the same feature, a splice also takes in up to eight payouts of a close with holds, for no fee. The relay cannot check where a coin is from. So it treats this as any free splice that a phone asks for: the loss meter counts it, and a phone that is refused pays the 700.

Three purses now lose 0 on real processes, and under 50 in the simulator, where a tiny note can be alone in its transaction.

**Costs.** The feature `returns` and a new kind of channel, which no earlier release can read. A phone with many notes is spliced once.
A relay pays about 150 for each note of a closed channel, and for each such splice. A stranger can burn the whole reserve with about 400 holds, where that took over 1,000 claimed payments.
A modified wallet can avoid the fee of a deposit.

Tests: `a_lost_phones_purse`, `three_purses_of_a_lost_phone`, `after_a_close_the_balance_counts_no_notes`, `purses_that_come_back_one_by_one`, `an_older_channel_is_spliced_for_its_purses` and `prepaid_holds::`.
`the_holds_of_eight_full_purses` is an expected failure.
