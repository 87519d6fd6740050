# `up` never started again once the faucet had run low

Bug: new, from the fix for transport 2

One `deposit --faucet` can leave only small grants. If a relay had then used ten of its hosting coins, `up` failed at every start, over the top-up.
It now warns and goes on, as the relay has its own funds. `deploy` called such a refusal "the chain does not answer", and now names it.

**Test.** `a_cluster_starts_again_after_someone_has_taken_most_of_the_faucet`.

**Left.** After that one request no relay or tower gets its first coins, and `deploy fund` gives only 100,000,000 at a time. A faucet that is finite and open
to all can always be drained: it needs a key for operators. `a_stranger_cannot_deny_a_new_relay_the_faucet` is an expected failure.
