# Two ways past the watch on trunk successes

Bugs: found in the review of [741](741-a-success-in-the-mempool.md). Both need a ledger that forgets, and both had a payment paid and refunded.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In each block a peer replaced a joint timeout by the success of one more lock of 1, and let that confirm. After the refund it took the large lock. No flood, no miner | A group was split only while one of its locks had been shown. A lock that is spent is in no group | Once the receiver has taken a lock that was due, its neighbours' timeouts go alone. That is read from the chain, so a new leader knows it | `by_taking_a_neighbour_in_each_block` |
| In a flood, a peer set its pin before the commitment had confirmed, and a miner undid it after the refund | The chain noted only spends of confirmed commitments, as they came in | `shown` also reads the spends that wait in the mempool | `as_old_as_its_commitment` |

The second test first passed for nothing: it published the peer's commitment, whose vault nobody swept.

**Cost.** Up to 63 more transactions for each lock that is taken late.

**Left.** A cheat that cycles one neighbour and then takes others leaves the relay one block to see the large preimage (`by_cycling_one_neighbour`). A change of leader just then can use that block up.
