# A slow link to the chain stopped a tower's watch

Found by the tester of the core, on real processes.

With a round trip of 3.2 s from each tower to the chain, 0 of 10 breaches were punished. The towers had read every block, and had the records.

**Cause.** The watch ran only while the tip was fresh enough to acknowledge by: confirmed within 3 s. The follower asks once a round trip, and allows 5 s. Between the two a tower followed the chain and never acted.

**Fix.** The watch has its own limit of 6 s, with the same probation after a freeze. So any link that the follower keeps is good enough to punish by. Acknowledgements still need 3 s.

**Test.** `a_tower_whose_link_to_the_chain_is_slow_punishes_a_breach`. The tester's run now punishes 10 of 10 within 5 blocks.

**Costs.** A tower may offer a transaction on a tip that is 6 s old. Past 5 s a link counts as lost, as before, and the tower's health says so.
