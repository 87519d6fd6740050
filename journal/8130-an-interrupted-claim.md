# An interrupted claim

**Problem.** A claim lock times out with its nearest payment, while the other payers still hold theirs. Since entry 7202 such a payment stayed *pending*, in a book of its own.
Whatever did not look in that book was wrong. A decline left it in the balance (N5), `leave` succeeded beside it (N6), and a restore called it *elsewhere* and then received it (N7).

**Options.**

- Teach the three places about the book. Every later feature would have to know it too.
- Call it *lapsed*. A trader would ask the buyer to pay again, and then collect both.
- End the line as *interrupted*, with no change. A later claim is a new line, as for any held payment.

The last was built, and the book is gone. Its cost is that the payee is not told of the refund, as with any letter that she never claimed.

That alone did not end N6. On real processes `leave` finished, and the wallet then opened a channel for the held payment, and kept it. A leave now comes back for a payment that its relay has told of before it finishes.
If the relay is silent, the leave still finishes, and a later sync collects the payment into the wallet.

**Old data.** A record of 0.8.0 that is pending in no channel ends as *interrupted* when its file is next opened for writing, with an event and a revision. A diary page with one is read likewise.
Converting it while decoding would have changed a past day's statement with no revision.

**Tests.** The three `a_payment_that_outlives_its_lock` tests asserted the old status. The three `an_interrupted_payment` tests play the same stories, and assert every line.
`a_payee_that_is_restored_after_one_cutoff_of_its_batch` now allows one interrupted line before the received one. The scripts of N6 and N7 stop at the new status, and N7's wants a single line. Both were run with *interrupted* expected.
