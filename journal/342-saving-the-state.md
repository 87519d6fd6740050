# Changes wait in memory, and skip fjall's journal

**Problem.** Of 189 kB a payment, 13 were the state's second trip through fjall's journal, and 43 were flushes and compactions.
A memtable holds every version and every log entry, so it filled in seconds and made small tables, and 3 MB tables made several levels.

| option | verdict |
| --- | --- |
| A fjall batch now and then | It journals each saved byte again: 4 kB a payment, computed. |
| fjall's ingestion, a public call | By its source it writes no filters for existing replicas' options, and pins none. Not built. |
| **A persistent map (rpds) of last changes, put straight into a memtable and flushed** | It uses three more items that fjall hides from its docs. |

The tests of damage, of old releases' folders and of a save that is cut short guard those items.

## Compaction

Keys are hashes, so each compaction rewrites a relay's 127 MB. Two full-size relays, on journalled ext4, kB a payment:

| | seconds | replicas' logs | replicas' tables | towers | device |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 180 | 56.5, with the state | 43.2 | 12.8 | 189 |
| Compaction after 10 saves; beats of 8 ms, and 24 at towers | 1,200 | 17.5 | 15.3 | 6.7 | 41.0 |
| After 20 | 1,560 | 16.3 | 11.3 | 5.7 | 34.6 |
| After 20, with the relays' beat at 14 ms | 1,560 | 14.1 | 10.4 | 5.7 | 31.5 |

**The last two failed their audits,** with 8,576 and 8,997 violations. They ran together while other work took the load to 213, and
phones waited up to 106 s, so late payments are the likely kind; the folders were deleted unread. A run of 100 s with mimalloc
failed likewise, at a load of 139. Slow disks also mean fewer fsyncs, which flatters the logs' bytes. With the logs and towers of a
clean short run (14.8 and 6.4), those tables give about 35 kB. That needs a long run on a quiet machine.

Nine tables in the first level did not slow a takeover's load measurably (327–402 ms against 347–388, with outliers on both sides).
Twenty were not tried. A start takes 70–300 ms.

A folder of an older release keeps its options, and so its larger compactions, until the replica is refilled. A tower's compactions grow
with its history, and were measured only with none.

## Memory

A full-size leader peaked at 281 MB in the first long run, 288 in a storm, and 309–312 in the stalled runs; 0.3.0 had 277. Unsaved changes
then went from 8–12 MiB to 6–8, with compaction after 24 saves, which was not measured at full size. Much of the rest is heap that the set-up
left. With jemalloc preloaded, leaders had 250 MB against 282–295, and followers 61–78 against 114–132, for no less CPU. It was left out
for its build.
