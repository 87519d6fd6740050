# Outcomes when a relay ends

**Problem.** Four expected failures had one cause: a single relay knew how a payment had ended, and could go or forget before the others had heard.

**An early refund is sent until it is acknowledged.** The payer's relay keeps the record until then, or until the cutoff, when the letter lapses anyway.
It has a message of its own. `Withdrawn` also means that the payee has moved, and such a letter may be paid elsewhere, so it can be no witness of a refund.

**The payee's relay remembers those refunds,** up to 16,384 for each peer, and reports them to an abandoned relay beside its unclaimed letters. Keeping the letter itself, marked as
dismissed, was rejected: it would block another relay's letter with the same hash. Keeping the end of every letter for 60 days was rejected too. At 1,000 payments a second that is five billion records.

**An abandoned relay counts the refunds that it has yet to tell,** so `remove` waits. Journal 1543 had two objections. A peer could name any expiry: none counts as over 30 days
after the halt. A payer might never wake: the wait ends 30 days after the expiry.

Having the payer ask the payee's relay directly would free the operator sooner. But only the abandoned relay hears all peers, and so knows that no other has paid a payee that moved. It was not built.

**A retired relay keeps nothing for a delivered payment whose hold it has taken on chain,** as that shows the payer the preimage. A refund still keeps it: the hold stands until its payer wakes,
and a restored wallet needs the relay's state to take it.

Tests: `its_refund_was_missed_and_forgotten`, `a_refund_that_old_disks_have_lost`, `kept_until_its_payers_can_hear` and `a_sleeper_with_an_outcome`. The control of the second now drops the new message.
