# Amounts, words and invoices, again

Bug: commands 13, 17 and 18

| Showed | Fix | Test |
| --- | --- | --- |
| An amount after a right-to-left override looks like 1009, and was read as 9001. The fix for 18 had dropped that mark | It is refused, as is a mark of direction between digits | `an_amount_that_may_be_shown_in_another_order_is_refused` |
| A slip such as "birt" among whole words passed for "birth", and only a checksum of 4 bits stood before a wrong wallet | Four letters count only if no word is longer | `a_mistake_in_the_words_is_named` |
| A restore that had reached no relay gave an invoice for relay-0, as an heir had | The command and the bindings give none until it has | `a_wallet_whose_restore_has_reached_no_relay_gives_no_invoice` |

Standard input is now decoded by one call of a library, in place of a reader of UTF-16 that was written by hand. The bindings' refusal has no test of its own.
