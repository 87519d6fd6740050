# After a close, a purse stayed locked past its expiry

An independent test of the wallet found W11. One question asks for 64 waivers, the next came a block later, and a sync ended in between. Waivers are not stored, so each wake asked for the same notes, which were too small to sweep.
The wallet now asks again at once while answers bring waivers, and a sync waits for that. Test: `after_a_close_several_purses_come_back_before_their_expiry`.
Three purses for eight sales each still keep most of their money locked, probably as their notes are too small to sweep. `after_a_close_purses_of_small_notes_come_back_before_their_expiry` shows that, and is expected to fail.
