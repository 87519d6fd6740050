# Two weakened checks

Found by a tester's review of the changed tests.

**`a_top_up_that_was_taken_back`** passed with its bug put back. Since [1061](1061-a-lapsed-top-up-and-unused-channels.md) only an empty channel is closed early, and its payee had a balance.
The payee now withdraws it first. With the old top-up's record kept, the test fails again.

**The simulator's check of closes** excused, since [1140](1140-a-splice-with-a-void-coin.md), any close of a channel that had ever had a splice with an undone coin. It now judges a relay's commitment
as it is first broadcast. A splice must be pending, the relay must have given up a coin of each that is, and it must have no other coin in them.
Test: `the_checks_excuse_no_close_over_a_void_coin`, which fails with the old clause.

**`a_payee_that_reaches_no_tower_does_not_leave_…`**, changed in [1120](1120-a-sleeper-whose-relays-were-replaced.md), is as strict as before. It fails with the bug of [635](635-a-visit-in-mid-claim.md), with no guard at all, and with no call.
