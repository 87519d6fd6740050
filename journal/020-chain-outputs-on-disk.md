# The chain keeps its outputs on disk

## Problem

Opening 2 million channels makes about 6 million outputs. Spent ones must stay too: `outputs` names the
spender, and a reorg has to bring them back. A restart must not take longer as they pile up, and the
same ledger has to run in a simulator with no disk.

## Options

| option | verdict |
| --- | --- |
| Outputs in memory, blocks replayed at start | Not built: restart grows with history. |
| Outputs in memory, with checkpoints | Not built: memory and restart grow with outputs, and there are two formats. |
| One ledger over an ordered map: a `BTreeMap` in tests, fjall in the server | Chosen. |

A block is one synced batch. Readers use the snapshot taken after it, so they need no lock and never see
a block that is not durable. Filters and indexes are pinned, because earlier measurements of fjall had
20,000 random reads at 0.18 s pinned and 2.1 s not. The store keeps its first error and the server looks
for it before each answer, which keeps `Result` out of every ledger call.

The faucet's and forced transactions are stored before they are acknowledged. Otherwise a crash would
leave a caller holding coins that never confirm. The mempool is not stored: nodes must re-offer anyway.

## Figures

`examples/load.rs`, release build, 32 cores shared with other builds (load average 15 to 39 where noted).
Each channel is one faucet coin and one signed transaction with two outputs.

| channels | faucet, s | confirm the fundings, s | peak RSS, MB | restart after SIGKILL, s |
| --- | --- | --- | --- | --- |
| 50,000, on 2 cores | 0.4 | 3.5 | 252 | 0.23 |
| 200,000 (two runs) | 1.9, 1.9 | 10.7, 11.1 | 810, 768 | 0.83, 0.37 |
| 1,000,000 | 10.8 | 69.8 | 1,287 | 0.41 |
| 2,000,000 | 22.5 | 122.6 | 1,494 | 0.44 |

Restart is flat. Memory is higher than the 64 MiB cache and 32 MiB memtable suggest, though it flattens.
I guessed at glibc's per-thread arenas, and was wrong: at 200,000 channels, 2 arenas peaked at 744 MB and
256 at 678 MB. The cause is not found; the very large batches of a lifted cap are the next suspect.
