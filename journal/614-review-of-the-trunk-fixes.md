# An independent review of journals 470 to 478

**Broke.** Journals 610 to 613.

**Held, by reading.**
- A peer can get a refund's token by ending a trunk, but cannot rob a payee with it. The token is for one hash, and exists only once that payment is refunded.
- `ReportedUnclaimed` gives a payer's relay nothing that `Outcome` does not. Another relay's report counts only for its own payees.
- A peer cannot settle a lock and add its own with that hash in one update, so a lock's fate is never taken for another's.
- A second attempt on one coin has another tag, as the funding seals the first state. A repeated notice starts no loop.

**Held, by test.** A relay whose directory lists no witness serves at once, and no other does. The Python client reads and writes the new message's sample.

**The narrower cases.**

| Case | Verdict |
| --- | --- |
| An older channel whose void sibling showed its secrets can be punished | True by reading. No fix can take a secret back, and it has no test |
| A payee's relay denies a claim to an abandoned relay | True: `a_payees_relay_cannot_deny_a_claim_to_an_abandoned_relay` |
| A wiped witness counts as an answer | True: `a_witness_with_an_empty_disk_does_not_vouch_for_old_ones` |
| 0.4.0 held a payment again after a lost lock | True: `it_lapses_though_an_older_release_lost_the_lock` |
| Only one relay gets the token | Fixed for a retired relay. A doubt at two relays needs a payee that releases what it has claimed, or that moves back to a cheating relay. That has no test |

Those three tests are expected failures, as is `a_host_gets_its_reserves_back_from_trunks_that_are_never_used`.

**A payer that shows its own preimage** was not fixed. Ignoring a preimage once the lock is waived would pass the first test, but the payer can show it earlier, in any
transaction: `a_payer_that_shows_its_preimage_before_the_recall_cannot_have_it_called_delivered`. Waiting for the payee's relay to confirm it would refund
true claims that this relay has missed. The payer's relay cannot tell the two apart, as it does not know the other's channels. Neither design was built.

**Changed tests.** The simulator's check of received payments is stricter than before. The other changes only reshape helpers, or take marks off. No limit, timing or seed was eased.
The docs had narrowed what proves old disks in place of a fix, which journal 611 undoes.

**Fixes taken out.** The tests of debts, repeated notices, reports, doubts and unawaited locks all failed without theirs. Waivers, seeds and thin trunks were not checked so.
