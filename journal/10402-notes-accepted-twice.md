# A restored trader accepted the same notes twice

**Found by** the simulator's seed 500000000973 for open notes, and by an independent test on real processes for bound ones.

**How it showed.** A trader accepted 900 with no coverage, and was restored. The buyer put back an earlier image of his phone, made a sale of 1, synced, and spent the same notes again. She gave goods for 1,800 and got 901.

**Cause.** A restored wallet cannot know what its lost phone accepted, so it refuses whatever a relay had signed before the restore. But each refill signed the purse's old notes again at the present height.

**Fix.** A backing bears the earliest height at which any of its notes was first backed. The relay already stored that. No format changes, and traders on 0.9.0 are protected too.

**Not chosen.** A height for each note would refuse less, but every trader on 0.9.0 would fail to check it.

**Test.** `a_restored_trader_refuses_old_notes_though_their_purse_is_refilled`, for both kinds. It failed without the fix.

**Cost.** A restored trader refuses a purse until its old notes are gone or it is renewed, which takes up to 54 hours by default. A refill used to be enough.
So does a trader who has missed a payment for an order, if the notes pay an order. A backing that 0.9.0 signed keeps its later height until the purse's next refill.
