# Free junk kept penalties out of blocks

K64, and the part of K66 that needs no test switch. A review of the chain found it.

**How it showed.** A cheat pinned an output, and filled the chain's room for refused offers with rival spends of one coin. It paid for one of them. The chain then forgot the penalty, in every block.

**Cause.** That room was first come, first served, and what did not fit was forgotten.

**Fix.** The ledger forgets no valid refused offer before it has competed for a block. The server bounds memory by time instead: once the room is full, a refused offer waits in its request until the next block, and then gets in whatever the room.
Requests that wait count towards the port's 256 MiB. So one block's refusals take at most `max_mempool_mib`, one package, and what the port held when the last block came. An offer that the mempool takes does not wait, though the answer to its request may.

**Other options,** none of them built:

- Evicting by rate: dear rivals of one coin are as free as cheap ones.
- One seat for each confirmed output: it protects no fee child.
- Spilling to disk: the disk needs a bound too, so callers must be slowed anyway, and then the disk adds little.
- Promising places early when the room fills: cheap offers could then buy a block before the dear ones came.

**Cost.** Under such junk, a refused offer is one block later. A request that waits is exposed for longer to the port's eviction, which ends the connections of the address that holds most. That matters to a node that shares the cheat's address, or if the cheat has thousands.

**Tests.** `a_cheat_that_uses_up_each_blocks_replacements_and_refusals_pins_nothing`, and `crates/simchain/tests/chain/junk.rs`.

**On a real process,** with blocks of 2 s and a flood at 3, 48 connections sent rival spends of one coin, most of their bytes at a better rate than a pinned penalty and its child. Those were offered 1.2 s into each of ten blocks, from the same address. One run of each:

| Release | `max_mempool_mib` | Penalty mined | Junk sent | Peak memory |
| --- | --- | --- | --- | --- |
| 0.7.0 | 300 | Never | 25 GB | 895 MB |
| 0.7.0 | 8 | Never | 17 GB | 318 MB |
| Fixed | 300 | After 1 block | 5.8 GB | 761 MB |
| Fixed | 8 | After 2 blocks | 1.1 GB | 312 MB |
