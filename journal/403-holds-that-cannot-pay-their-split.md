# Holds that cannot pay for their split

Bug: relay-2 1

A phone with 400 holds of 10 closed without its relay, and got none of its balance: no mempool took the split.

**Cause.** Past 272 holds, the holds pay the split's fee, and these were worth less than their outputs.

**Fix.** The wallet keeps only holds of which every subset pays its split, as the relay chooses which remain. The worst subset is all
those under 43, so only they count. `pay` refuses one too many, and `may_sign` does not sign it. That holds over a splice too.
A state of 0.4.0 may have too many already. The phone then signs no update that makes its split unpayable, even for an honest relay.

**Tests.** `a_phone_gets_its_balance_from_under_400_holds_of_10` now expects the last 34 to be refused.
`a_large_hold_makes_no_room_for_small_ones_that_outlast_it`. `a_sync_ends_only_after_the_last_page_of_letters` pays 50 in place of 10.

**Cost.** At most 286 payments of 1, or 366 of 10, are unfinished at once. A split that 0.4.0 has made unpayable stays so until holds end.
