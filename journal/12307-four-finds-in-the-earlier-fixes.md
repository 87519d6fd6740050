# Four finds in the earlier fixes

**Found by** independent tests of the core and of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a handover, held payments moved to its day, and a past statement changed | The heir took inherited lines for its own first ones, and dated them at its relay's first word | A turn with an inheritance notes no first lines | `an_heirs_first_word_of_the_date_moves_no_inherited_line` |
| After a restore with an older office, a token spent its limit again on top of its refunds | Only ids of keys were counted, and a refund's follows from its sale | Each refund with no voucher counts | `a_refund_after_the_backup_counts_against_a_token_after_a_restore` |
| A restored shop's repeat of a paid order got 409, if the buyer had given his own memo | The payment's memo was taken for the order's | Two bytes of the bill's seal are a keyed mark of the memo | `a_restored_shop_that_repeats_an_order_is_paid_once`, whose buyers now give memos |
| A clock that was set forward lengthened an order's life | The expiry counted from the later of two dates in doubt | It counts from the likely one | `a_clock_that_is_set_forward_lengthens_no_order` |

Only the payee checks a seal, so the mark changes nothing for payers. A forger now has 48 bits to guess, where it had 64, and still pays for each try. A bill of 0.9.0 has no mark, and its payment's memo is compared as before.
