# Two faults of the chain's pair

**Found by** an independent test of [the pair's rules](11500-a-slow-host-and-the-chain.md).

**One stopped tower moved the lead.** The leader took a refused connection for silence, and so itself for the slow host. The kernel's refusal is as good a sign of the way as its acceptance, and now counts as an answer.
A replica tells its own host by the source address that the route would have. Test: `a_host_whose_tower_is_stopped_counts_as_reached`.

**With the partner hung, every `sync` used up its wait.** Each look of a phone asks for the fee rate, which waited for the lock that the miner holds until its block commits. The rate changes only with a block, and is now published with the tip.
Test: `a_pairs_leader_answers_while_its_partner_is_silent_…`, which now makes a whole look.

**Left as it is:** `Shown` reads the mempool, and waits for that lock as a broadcast does. Only a relay asks for it, after a broadcast, and no deadline runs while blocks wait. An answer from a copy could lack a secret that the mempool has.
