# A refund of the rest counted as a repeat

A review of refunds found that "all that is left", under the number of an earlier part, succeeded and paid nothing.

**Cause.** The wallet guessed from the amounts whether that refund had been the rest, and other refunds' failures made the guess wrong.

**Fix.** The file notes each refund that was ordered with no amount, which costs one write. Without that note, as after a restore, it is a repeat only if nothing is left. Otherwise the number is taken.

**Test.** `a_refund_of_the_rest_is_no_repeat_of_a_part`.
