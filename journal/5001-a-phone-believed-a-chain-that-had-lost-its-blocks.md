# A phone believed a chain that had lost its blocks

- **Found.** By an independent test of [entry 4302](4302-nodes-followed-a-chain-that-lacked-their-blocks.md), which covered only servers. Beside a chain on empty or old disks, a phone showed a balance of 0, and closed its channel once the disks were back.
- **Cause.** A funding that the chain did not know was taken for one that a reorg had undone.
- **Fix.** A wallet names its latest funding, and one block that had it, in every question. A chain that has neither refuses, as it does for servers.
- **Tried first.** Naming the block alone, and taking one only after towers had given a height. An independent test of that fix booted all hosts from a snapshot, towers included. A wallet then kept a false block, and was shut out of the true chain for good. A wallet that had only run `new` had no block at all.
- **Left.** A channel that was itself opened or spliced beside such a snapshot looks the same from the other side. Its wallet refuses the true chain until it is restored in place.
- **Test.** `a_phone_keeps_its_channel_beside_a_chain_on_empty_disks`, `a_chain_that_has_the_funding_holds_an_anchor_from_another_branch`.
- **Cost.** The chain has a new request, so it is upgraded before wallets. A question grows by about 70 bytes. A file of an earlier release asks the chain once, beside its session. A wallet with no channel believes any chain.
