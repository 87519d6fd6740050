# A purse is admitted whole

**Problem.** A relay judged each note by itself, and a sale of many moves [as one payment](6500-a-sale-in-notes-moves-as-one-payment.md). A sale that was too large went note by note, and a trader who then missed the cutoff was paid in part.
A wallet could also keep 512 notes, where a channel's reserve returns 380 whole.

**Rule.**

- The relay judges each note as the payment that its purse would then be. A wallet offers the smallest first, so it gets the part of its purse that can be carried.
  A refusal of the backing would come too late, as bound notes cannot be handed back.
- An open purse names no payee's relay, so a sale can still be too large. It then goes in parts only if the trader says that she has given goods for it. Otherwise it waits whole.
  A restored trader has forgotten what she accepted. She says so of every note that can be older than her restore.
- A wallet keeps 380 notes. Other holds do not count, or a business could have 380 payments under way in place of 8,192. Nor do the notes of a bound purse that is being renewed, so the relay takes twice that.

**Left.** Beyond 380 holds of any kind, a restore or a close still costs them a part of their spends.

**Tests.** `a_purse_is_backed_only_as_far_as_its_sale_is_claimed_whole` replaces `a_sale_that_no_trunk_could_carry_is_claimed_whole`.
`a_wallet_keeps_no_more_notes_than_a_restore_brings_back_whole` and `the_most_notes_that_a_wallet_keeps_come_back_whole` replace `the_holds_of_eight_full_purses_come_back_whole`.
In `a_sale_is_paid_however_little`, a poor relay now backs less. So each poor case also runs with a rich buyer's relay, at the full price.
In `a_withdrawal_leaves_a_traders_relay_enough`, the buyer's relay has more funds, so that it backs the same purse.
