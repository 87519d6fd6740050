# A claim that its relay never saw

In 252 one real loss stayed (seed 3019146). A payee claimed on chain while its relay had lost the chain, and went to sleep. A reorg dropped
the claim, and the relay came back and timed the lock out.

The first guess was that towers could make the claim again from their record. They already do when they have one. Here the payee had opened
the lock only on chain, so there was none. The second guess was that towers had at least seen the block. In that seed they were cut off with the
relay. The one server that saw it was the payer's relay, which charged the payer for it and kept nothing.

| option | result |
| --- | --- |
| The payer's relay keeps the transaction that first shows a preimage, like its own, and offers it again | Kept. It is replicated, and costs at most one transaction for each payment that is claimed on chain |
| Every tower keeps what shows a secret for 100 blocks, and offers it again with its commitment | Kept, for when one relay has both phones or both relays are blind. In memory, up to 16 MiB. It does only what a mempool that had kept them would |
| The relay holds its timeouts back for two blocks after it has missed some | Not built. In a scripted race the claim outbids a timeout that is in the mempool first, and the wait would use up two of the three spare blocks before a trunk closes |
| The chain node replays the branches that a follower missed | Not built. A real relay's node that is cut off never has that branch, so it would work only on the simulated chain |
| The relay believes the payee afterwards | No, as in 252: it would pay any phone that reveals too late |

The row in the promises stays, narrower. If the new branch already has the timeout, or nobody but the sleeping payee saw the claim, then no
valid transaction is left to offer, or nobody awake has it. A lock must have a timeout, and the chain that wins shows no claim before it.
That needs a reorg past finality, which breaks the chain assumption, and a second fault or a dishonest relay.
