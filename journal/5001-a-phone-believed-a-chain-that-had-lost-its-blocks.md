# A phone believed a chain that had lost its blocks

- **Found.** By an independent test of [entry 4302](4302-nodes-followed-a-chain-that-lacked-their-blocks.md), which covered only servers. Beside a chain on empty or old disks, a phone showed a balance of 0, and closed its channel once the disks were back.
- **Cause.** A funding that the chain did not know was taken for one that a reorg had undone.
- **Fix.** A wallet keeps one block that had its latest funding, and names it in every question. A chain that never had that block refuses, as it does for servers.
- **Rejected.** Keeping the last tip of any answer. A chain on old disks that still has the funding would then plant one of its own blocks, and shut the true chain out for good. So a block is kept only from a question that follows a height from the towers, which follow no such chain.
- **Test.** `a_phone_keeps_its_channel_beside_a_chain_on_empty_disks`.
- **Cost.** The chain has a new request, so it is upgraded before wallets. A question grows by about 35 bytes. A new channel, or a file of an earlier release, asks the chain once more, beside its session. A splice does not. A wallet that has never had a channel has no such block.
