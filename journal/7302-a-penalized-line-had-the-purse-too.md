# A penalized line had the purse too

Journal 6307 left this. With a purse of 300,000, the history showed a penalty as 300,000 too large, beside a line that *reversed* as much.

**Cause.** The balance leaves out the notes that a penalty has paid out, but the close's worth still had them on top of its payout.

**Fix.** Both ask `has_paid_penalty`. Test: `notes_that_a_penalty_has_paid_out`, which now reads the history too.
