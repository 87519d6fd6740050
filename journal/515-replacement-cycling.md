# Replacement cycling

Bug: transactions 1 and 2; chain 1

A cheat replaced an honest spend by one with a coin of its own, and then spent that coin elsewhere. The mempool forgot both, and
honest nodes offer once a block. So a penalty, a claim or a timeout stayed out of empty blocks for its whole window.

**Fix.** The ledger keeps what it replaces, children too. Each block is chosen by rate from the mempool and from those together,
under one lock, so the cheat has no last move. Afterwards what has no rival returns, and what is no longer valid goes.

Three simpler designs were dropped on paper:

- *Take it back if nothing conflicts.* A cheat leaves a rival that no block takes: a commitment without its child, or a spend with a large, cheap parent.
- *Forget the oldest when full.* The cheat then has the whole time between blocks to flush the spend out.
- *Forget the lowest rate.* Fees add up along a run of replacements, so a high rate costs nothing more.

So nothing that was replaced since the last block is forgotten. When that fills the bound, replacements are refused until the next block.

The first version forgot what a full mempool dropped. A cheat could crowd a spend out, and then have the crowd vanish behind a double spend. That now counts as replaced too.

Both suspicions about admission were true. A replacement that a full mempool refused had evicted its rival, and whatever else was
trimmed for it; all is now put back. A transaction that was known at screening could have its scripts run under the ledger's lock;
the ledger's own copy now stands in for it, and admission runs no script. That second one was shown only by reading.

**Tests.** `cycling::` in the chain's and the simulator's tests, `cycled_timeouts::`, and the tower's
`…replaces_the_penalty_and_then_its_own_copy`. Each theft is also an expected failure on a ledger that forgets.

**Costs.** Up to twice the mempool's memory. Whoever replaces 300 MiB within a block, whose fees need never be paid, stops others' replacements
until the next. It is no rule of Bitcoin's, so the channel is still open to this on a real chain.
