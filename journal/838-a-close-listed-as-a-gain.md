# A close that was listed as a gain

Bug: P16

The books took a close's worth for what it awaited plus what its report showed. A payout that the wallet had found before the report showed it was in neither,
so the worth fell to 0 in a reorg, where no line shows that, and came back afterwards as a gain. The worth no longer depends on found coins.

Test: `a_close_among_reorgs_is_listed_as_no_gain`.
