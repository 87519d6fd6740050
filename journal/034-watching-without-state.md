# The watch stores only closings, and asks the chain for the rest

**Problem.** A penalty must survive restarts, reorgs, rewrapping, second stages and a tower that was away.
Following those spends in blocks needs a stored set of outpoints and an undo log for each.

**Chosen.** Only the funding spend is stored, by height, with its commitment. That one row is the undo log, the
burial queue and the source for a late record. Everything else is found again: open the records, ask the chain
about the outputs, offer what is left. A channel is cleared only after a fresh look says that its last spend is
deep. The cost is one status for each open output at each block.

An acknowledgement is judged twice, on arrival (may this claim record be kept?) and after the fsync (what is true
now?). The watch reads unwritten batches, so a record that races the breach is used, and answered `Spent`.

**A mass breach.** Time from the block until the last of 20,000 penalties was in the mempool, one tower, on a
shared machine. The first was there after 0.2–0.35 s, and the last confirmed after 10 blocks in every run.

| lookups | records | warm page cache, s | cold, s |
| --- | --- | --- | --- |
| All on one thread | 2.5–4 M | 2.0–2.4 | |
| Signatures on three threads | 10 M | 1.8, 2.0 | 5.8 |
| The same | 100 M, uploaded | 2.4 | |
| Reads and signatures on twelve (chosen) | 10 M | 1.0, 1.0, 1.0, 1.1 | 1.4, 1.5 |
| The same | 100 M, 90 M of it prefilled | | 1.6 |

Signature checks were half of the first row's CPU. With three threads, 50,000 breaches took 25 blocks and 329 MB.

**A wrong start.** The first benchmark gave its victims one record each, in a row, which made lookups
too easy; the first row was measured so. Victims are now ordinary channels, breached with an oldest state.

Thirty-one rules were taken out one at a time. Three went unnoticed and got tests, and one was dead code.
