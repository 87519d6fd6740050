# A letter that waited for another

Bug: new, found by the relay that signs (760)

A relay published two locks that the payee had not opened. It handed over one letter at once, and paid that payment in the next channel too. When it handed over the
other letter, the payee opened both locks, and one file showed one payment as *received* twice. The relay had paid twice, so nobody else lost money.

**Cause.** A locked letter is checked against the history as it comes. But it then waits for the other answers of its channel, and was not checked again.

**Fix.** Receiving a payment drops its waiting letter too.

**Test.** `a_locked_letter_that_is_received_in_the_next_channel_meanwhile_opens_no_lock`.

**Cost.** None.
