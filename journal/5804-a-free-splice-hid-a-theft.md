# A free splice hid a theft

K82: the judge of signing cheats let a phone lose 700 for each splice and friendly close, though its relay pays for most of those.

It now allows that fee only for a splice that spends a coin of the phone's or pays one to it.

**Left.** After a forced close it still allows each transaction that leads to the phone's coins its fee, up to 2,500, whoever paid that.

Tests: `a_phone_may_have_paid_nothing_for_a_top_up`, `just_what_a_deposit_a_withdrawal_and_leaving_cost`.
