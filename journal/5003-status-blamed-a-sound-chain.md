# `status` blamed a sound chain

- **Found.** By an independent test of the deployment's fixes. An empty tower had followed an empty chain. With the true disks back, `status` advised stopping the chain, and forbade touching the tower.
- **Cause.** Any one node's word counted against the chain.
- **Fix.** If a relay's leader and all of a tower's mates follow the chain, and no replica objects, the fault is that tower's. The advice keeps its data, as the others might all be empty.
- **Test.** `a_chain_that_all_but_one_tower_follow_is_not_to_be_stopped`.
