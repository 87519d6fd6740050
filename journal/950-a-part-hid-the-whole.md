# A part that hid the whole

Bug: new in [921](921-a-phone-reads-no-padding.md), never released

A look at over 1,000 outputs takes several requests, and what counts as padded depends on what each asks about. So a relay could size a rewrapped penalty of an older record
to come in part for the vault, and whole for the claim locks. The phone then did not count the locks' payouts.

**Cause.** The resolver counted a whole transaction only if nothing with its first input had been counted, and a part has that input too.
It also read a part's outputs again for each input: by reading, 65,536 for each of 8,192 holds.

**Fix.** Each copy is read once, and each payout counts once.

**Test.** `a_penalty_that_comes_in_part_and_then_whole_pays_all_that_it_has`.

**Cost.** None.
