# The transport review's suspicions

| suspicion | finding | test |
| --- | --- | --- |
| `Gone` is taken from any address | True. A deposed leader that had answered the same hello ended the connection to its successor. It now counts only from the peer's address. A peer that has moved unheard is left to time out. | `a_deposed_leader_does_not_end_the_connection_to_its_successor` |
| An `Enlist` draws four times its size | True: a receipt, and three copies of the news. The third copy is now spared unless the token has come again. | `an_enlisting_draws_at_most_three_times_its_bytes` |
| Under `up`, stores are readable by all | True. Each opening now takes the group's and others' rights off the store's folder. | `only_its_owner_can_read_a_store` |
| A gift of 21 million coins stops a wallet's `deposit` | No longer: the faucet's total is [bounded](519-faucet-overflow.md), and a wallet with most of it deposits and pays. | `a_wallet_that_is_given_most_of_all_money_goes_on` |

No format changes.
