# An overtaken withdrawal is restored as sent

An independent test of the core lost a phone while its splice waited for room. The relay's close confirmed instead. The restored wallet listed the withdrawal as `elsewhere`, and brought as much forward (test-core-4). It could prove only that a splice had confirmed.

It now keeps the earlier channels of the splice's line. Once a commitment of one is 100 blocks deep, the withdrawal is `cancelled`, as on a phone that was not lost. The account stores those channels' tags.

**Test.** `a_withdrawal_that_the_close_of_a_restore_overtakes_is_cancelled`.
