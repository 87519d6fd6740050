# After a close, a purse stayed locked past its expiry

An independent test of the wallet found W11. One question asks for 64 waivers, the next came a block later, and a sync ended in between. Waivers are not stored, so each wake asked for the same notes, which were too small to sweep.
Asking again at once was tried first. It helped only with blocks of 50 ms, as a relay gives waivers once a block. The wallet now asks for the largest holds first. Test: `after_a_close_several_purses_come_back_before_their_expiry`.
