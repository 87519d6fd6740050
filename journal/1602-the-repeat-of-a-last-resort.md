# The refused repeat of `close --unchecked` misled

Two leads of a tester of the wallet's fixes, on [1560](1560-a-last-resort-given-twice.md).

The refusal advised a plain close, which would have closed the next channel. It now says so, and that an earlier close is made.

On a channel of 0.2.0 a cut `close --unchecked` leaves an unreported order. The refused repeat never cleared it, so a later, new `close` would exit with 0 and close nothing.

**Fix.** With such an order, the repeat is answered as that of a plain `close` is: it is made. Noting no order was rejected, as an earlier plain `close` may have noted it.

**Tests.** `swallows_no_later_close` and `the_repeat_of_an_unchecked_close_leaves`, which both failed before.

**Cost.** None.
