# An independent review of the fixes in 670 to 674, and of the checks in 633

Bug: three that those fixes brought

## What broke

- **A `leave` that had succeeded still sent money on.** It exited with 0 once no close could pay the wallet, but the order stayed stored until
  the relay's part had ended too. For a penalty window, a `sync` sent any new coins at the wallet's address to the old address. The order now ends
  when the command succeeds. Test: `a_leave_that_has_succeeded_sends_no_later_coins_on`.
- **A deposit went to the address of an earlier `leave`,** if the wallet had come back for a payment. `deposit` now calls the order off there too,
  as it does with no channel. Test: `a_deposit_calls_off_a_leave_that_has_come_back_for_a_payment`.
- **`close` succeeded and closed nothing,** any time after a failed `close` that was never repeated. A payment, withdrawal or faucet order in the next
  channel now ends the repeat. Test: `a_close_is_no_repeat_once_the_next_channel_has_been_paid_from`.

Each test failed before its fix. There is no cost, and no change of format.

**Left.** A wallet that has only been paid since still takes the `close` for a repeat, and says so only on stderr: `a_close_is_no_repeat_once_the_next_channel_has_been_paid`
is an expected failure. Exiting with 1 was not tried, as a script that repeats until success would then close the next channel, which is the bug of 674.

## What held

- Accounts of versions 1 to 4 and estates: the new field is last, an estate's account goes through the same decoder, and the releases' fixtures open.
- Two outages of 13 s with an answer between them move no wallet: `short_outages_with_an_answer_between_them_move_no_wallet`.
- The promise check's part `leaving`.

## Changed tests and checks

The two tests that 671 and 674 changed are as strict as before. So are `deadline` and `unexpected close` (633), by reading: for a phone with one
handset nothing changes, and a second handset is now held to the same rules by its own wakes and claims.
