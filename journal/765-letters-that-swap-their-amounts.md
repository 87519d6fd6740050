# Letters that swap their amounts

Bug: new, found by the relay that signs (760). What [423](423-a-larger-letter-with-the-same-hash.md) left. It stays open.

A payee had received 1 and 300,000 in one published lock. After a restore the relay listed two other letters with those hashes, of 300,000 and 1, and no receipt.
Both were shown as *received*. The sum was right, but each payment had now been shown once as 300,000. It takes the writers of both letters, and the relay.

**Cause.** A lock names its hashes and their sum, and a hash does not depend on the amount. 423 takes a whole lock as proof of each amount.

**Why no fix was built.** To ask a receipt for each payment of a shared lock would end honest payments as *elsewhere*: a phone that claims on chain, with its relay out, gives none.
To derive the preimage from the amount would remove the whole kind. But a payee must still take letters of earlier releases, and a cheat would write those.

**Test.** `letters_that_shared_a_lock_are_not_restored_with_each_others_money`, as an expected failure. The cheat is kept from listing such a pair.
