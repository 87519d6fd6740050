# A payout many keys away

Bug: part of K17

Each splice takes a key. With its relay silent, a restored wallet looked at about 64, and missed what a busy old phone's close paid out.

`restore`, `deposit` and the other calls that look for coins now ask about 1,024 more, while no relay has named a channel and one is silent or has ended.
A plain `sync` does not, as it would send 32 kB in each wake, and a new channel waits for its look.

Cost: those 32 kB, which at 8 kbit/s need a longer `--wait`.

Test: `a_deposit_finds_a_payout_that_is_many_channels_away`.
