# Nodes followed a chain that lacked their blocks

- **Found.** By an independent test of the operator's tools (OP4). `apply` started an empty chain, `status` said that all was well, and the relay was ruined even once the disks were back.
- **Cause.** `deploy` asked only relay-0's disks whether the network had run. And the chain told a follower whose block it had never had to rewind to block 0.
- **Fix.** `deploy` asks every node's disk, and whether a directory was ever published. The chain refuses to go on from a block that it never had, so the node waits as for a lost link, and says why. The chain remembers every block that a reorg undoes, so no reorg is mistaken for this. A bound on a rewind's depth would have missed the loss of 46 blocks in entry 4303.
- **Test.** `nodes_wait_beside_an_empty_chain_and_pay_once_its_disks_are_back`. A test of the ledger expected the rewind to block 0, and now expects the wait.
- **Cost.** If the chain's latest blocks are lost for good, on two disks of three or on an only replica's, no node goes on. Phones follow no blocks, and are not covered by this rule.
