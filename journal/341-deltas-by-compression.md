# Deltas come from the compressor

**Problem.** A payment puts 8.7 kB into each replica's log, of which about 2.4 are new: channels are written whole at each step.

| option | verdict |
| --- | --- |
| A delta against each key's last value, in the entry | It would also spare the network. But every replica must read the old value to apply it, at 10–28 µs if it is in a table, and one with a damaged table could no longer follow. It does nothing for the state's second copy, or for towers. Not built. |
| lz4 with a dictionary | Its 64 KiB reach back a tenth of a second. Not built. |
| **One zstd stream, flushed at each record** | No change to entries, messages or the simulator. The state's copy of a value costs a few bytes. |

On 4,532 records of one of six relays, with a mean of 18.3 kB, and caches emptied between records:

| level, window, hash table | bytes | in whole blocks | µs |
| --- | --- | --- | --- |
| None | 18,339 | 20,820 | |
| −3, 4 MiB, 2¹⁷ | 1,900 | 4,510 | 24 |
| **−3, 2 MiB, 2¹⁶** | 2,075 | 4,640 | 19 |
| −8, 2 MiB, 2¹⁶ | 2,384 | 4,854 | 18 |
| −15, 2 MiB, 2¹⁶ | 2,867 | 5,229 | 19 |

Higher levels gained nothing on an earlier trace. So a record is nearly always one block, and only fewer fsyncs can save more.

**What it costs.** In a running relay it is several times slower than in that loop, as its memory is cold: 5–7% of all servers' CPU.
That and the map of recent changes take back most of what the cheaper fsync saves, so replicas' CPU hardly fell.

**A slip.** The old store dropped all but each key's last change from a write, and at first the new one did not. The replica now does it.
