# An old file awaited every relay

An independent test restored an old copy in place, after a close, while an unused relay was down. It refused all orders (c3-twice-5). Journal 6105 had caused that.

**Cause.** The file saw its payout spent before it had read the diary, and nothing took the doubt back.

**Fix.** The spend is only noted. It counts once the diary and the relays are read, and only if the diary has that channel open.

**Test.** `an_old_file_whose_payout_the_diary_explains`.
