# A batch may take several log entries

## Problem

In `breach-all`, the block with 50,000 revoked states changed every channel's record in one turn. The batch was over
the 32 MiB limit, so the leader stood down. The next one read the same block and did the same: 107 terms in five
minutes, and no service. Towers punished the breaches all the same. 20,000 had fitted, which hid the limit.

## Options

| option | why not |
| --- | --- |
| Read a block over several turns | Every handler would have to bear seeing half a block twice, or half of one that a reorg then undoes. It also leaves any other large turn fatal. |
| Raise the limit | One frame and one write of that size hold up heartbeats, and the limit still bites later. |
| **Split the batch in the replica** | Chosen: the owner keeps its atomic batch, and no entry is over 512 KiB. |

Parts begin with bytes that no batch can begin with, so older logs read as before. The applied index moves only with
the last part. So restarts, compaction and snapshots never see half a batch, and the first entry of a later term
discards an unfinished one. What bounds a batch now is the backlog, 512 MiB.

## Result

`breach-all` takes 26 blocks and the relay serves on. One batch in eight of the replica's simulation now takes five
entries; 1,500 seeds pass.

At a load average of 85 to 130, the tests with large batches on real sockets failed in 2 of 8 runs. The one failure whose
message was kept was an unexpected election. At a load of about 55, old and new code each passed 8 of 8, side by
side. So it is probably a starved thread, but that is not shown.
