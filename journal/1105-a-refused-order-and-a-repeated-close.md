# A refused order made a repeated `close` a new one

Found by the tester of the clients, on real processes.

`close` was killed, a `pay` was refused, and the repeat of the `close` closed the next channel too.

**Cause.** An order forgot the unreported close before it was checked. So did the mere repeat of an old order.

**Fix.** Only an order that is new and has been stored does. A kill between the two errs towards closing nothing.

**Test.** `an_order_that_pays_nothing_does_not_make_a_repeated_close_a_new_one`. Its first draft asked only for an open channel, and passed without the fix.

## The first fix was incomplete

The tester of the wallet's fixes found that the repeat of an old `deposit --faucet` still did it. And a withdrawal that was killed between the two writes never forgot the close, however often it was repeated.

Now a faucet's order does so only if it is new, and a withdrawal whenever it is under way. **Test.** `the_repeat_of_an_old_deposit_does_not_make_a_repeated_close_a_new_one`; `a_withdrawal_that_is_repeated_while_under_way`.

## And the second went too far

The next tester found that a faucet's order whose first try had failed never forgot the close, so a new `close` exited with 0 and closed nothing. What matters is which was given first, and the wallet
already keeps unreported orders in that order. **Test.** `a_deposit_that_needed_a_repeat_makes_the_next_close_a_new_one`.

## And the withdrawal's case was still open

A test that was written for it showed that. A repeat whose first sync finished the withdrawal never saw it under way. Now any command that opens the wallet to write forgets the close if it finds a
withdrawal under way. **Test.** `a_withdrawal_that_its_repeat_finishes_at_once`.
