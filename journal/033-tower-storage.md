# A tower's records: short keys, no filters, no read before a write

**Problem.** A record's natural key (tag, uploader, state, kind) is 57 bytes and a plain record is 96,
against a limit of 130 on disk. R14 seems to ask for a read before every write. And memory must not grow
with history, while ten bits of filter for each record would be 2 GB after a year.

**Chosen.** Each (tag, uploader) has a *shelf*: one row with a 5-byte id, the next unused state, its bytes
and a digest. A record's key is 12 bytes. A state above the last needs no read, so the large keyspace has no
filters, and its indexes are partitioned. Shelves, claim records and spent tags lie in a second, small
keyspace, where their churn does not mix with the history. One batch is written while the next fills, and reads
see both, so a question never waits for an fsync. The price is a second write, the shelf, for each upload.

**Figures.** The growth example: one tower process, over its socket, 100,000 channels in random order, one
update to an envelope, first contacts included. The machine (32 vCPUs) was shared, at loads of 6 to 47.

| run | envelopes/s | records/s | bytes a record | peak MB | restart s | single upload p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 10 M plain, five runs | 118k–135k | the same | 108.8, 108.9, 114.6, 128.6, 129.8 | 216–259 | 0.2–1.7 | 0.4–0.5 / 1.9–12 |
| 10 M mixed, four runs | 87k–103k | 109k–129k | 142.8, 143.5, 146.8, 172.4 | 250–272 | 0.9–1.4 | 0.4–0.7 / 1.3–58 |
| 100 M mixed, all uploaded, one run | 89k | 111k | 142.3 | 341 | 0.2 | 0.5 / 0.8 |
| 10 M mixed on 90 M prefilled, one run | 115k | 144k | 140.8 | 308 | 1.3 | 0.4 / 0.6 |

In the mix a quarter of the envelopes also carry a claim record, which counts as a record written but is
gone by the end. The high byte figures were taken a fixed 10 s after the restart. The two plain runs that
waited for the folder to stop changing gave 108.8 and 108.9.

**Still wrong.** Flat out, acknowledgements paused for up to 0.5 s at 10 M and once for 6 s at 100 M.
The likely cause is that fjall's one worker cannot flush during a long compaction. By its source a second
worker spins meanwhile, so that was not tried. The memtables hold about 400,000 records, hours at a tower's real rate.

**What failed.**
- fjall deletes replaced tables only at its next memtable rotation: a quiet tower showed 192 bytes a record at 4 M
  where its tables held 140. It now forces a rotation when it falls quiet and no compaction runs.
- Three strict LRU caches were a tenth of the CPU. A clock cache, `quick_cache`, went from 89k to 92k
  envelopes/s in one run each, which is within the noise; it stayed because fjall brings it anyway.
