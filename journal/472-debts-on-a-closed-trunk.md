# A debt is judged by the published state

Bug: relay-1 2

**How it showed.** A peer added a lock of 1 with a debt's hash to the update that repaid it, published that state, and was repaid twice. If the trunk closed
in the state before a signed repayment, an honest peer was never repaid.

**Cause.** A fate was matched by hash alone, and a signed repayment counted as made whichever state was published.

**Fix.** A lock's fate counts for a payment only if a live state has this relay's own lock with that hash. That covers a lock that was only wished for, too.
A repayment is made only if the published state is the one that has it. Any other debt goes to the next trunk.

**Tests.** `a_peers_own_lock_with_the_hash_of_a_debt_does_not_get_it_repaid_twice`, `a_repayment_that_is_not_in_the_published_state_is_made_on_the_next_trunk`.

**Cost.** None.
