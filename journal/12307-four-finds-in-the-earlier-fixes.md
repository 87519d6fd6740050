# Four finds in the earlier fixes

**Found by** independent tests of the core and of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a handover, held payments moved to its day, and a past statement changed | The heir took inherited lines for its own first ones, and dated them at its relay's first word | A turn with an inheritance notes no first lines | `an_heirs_first_word_of_the_date_moves_no_inherited_line` |
| After a restore with an older office, a token spent its limit again on top of its refunds | Only ids of keys were counted, and a refund's follows from its sale | Each refund with no voucher counts | `a_refund_after_the_backup_counts_against_a_token_after_a_restore` |
| With no coverage, lowering `till --cap` held the wallet for 25 s, and its JSON had more than one line | It synced whenever the float differed from the cap, and printed the balance | It syncs only for a cap over the float, prints no balance or payments, and warns if it fails | `a_tills_cap_gives_one_line_and_is_lowered_with_no_coverage` |
| A clock that was set forward lengthened an order's life | The expiry counted from the later of two dates in doubt | It counts from the likely one | `a_clock_that_is_set_forward_lengthens_no_order` |
