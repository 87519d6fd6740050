# Padded spends and large shams took a tower's memory

Bug: chain 6, the rest; and a suspicion of the towers' review, which was true

A tower held each block and each spend whole, and anybody can pad a transaction to 4 MB. It also held the remedy of every open case: 400 shams
with four full claim locks took 160 MiB, with no bound.

**Fix.** The chain's client passes each transaction through the tower's `trim` as it arrives. Over 64 KiB, one in a block keeps only the channels that it
closes. Over 2,048 bytes, a spend keeps only its first secret for each watched output. With over 32 cases, the remedy of a large claim is dropped
after each round and read again for the next, and a round takes at most eight of them.

**Tests.** `many_large_spends_do_not_take_a_towers_memory`, `many_large_shams_do_not_take_a_towers_memory`, `trim::`.

**Costs.** In a crowd, a large claim's record is read and checked at every block. A block can still take 128 MiB, as 2,000 honest claims take 72, and a
tower that is catching up queues 32 blocks. After a reorg no tower offers a transaction of over 64 KiB again: only a trunk has such, and its relays do that.
