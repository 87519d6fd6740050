# Two faults of top-ups

## One that was cut short took two splices

Found by the script of [1202](1202-an-owed-record-at-a-slow-wake.md). The relay's signatures were lost, and the phone asked for another splice. No letter is shown until the channel is free,
so that splice gave no room, and a second followed: 16 s more at 3 s.

**Fix.** It has the room of the one that was signed, if letters still need that and the relay can spare it. **Test.** `a_top_up_that_is_cut_short_is_made_good_by_one_splice`.

## An urgent payment waited for one

Found by the simulator, seed 1000097000308. A payment that fits, and cannot await a splice, is released first. But in mid-session the invitation left while its lock was still coming, so it waited after all, and could be refunded.

**Fix.** The invitation waits for that batch, 750 ms at most, and then for its claim. **Test.** `an_urgent_payment_that_fits_goes_before_the_top_up_that_another_needs`.

**Cost.** No format. The payments that need the top-up come three round trips later, as they do after a greeting. At 3 s that takes them past 30 s, where the urgent one was refunded.
