# One keyspace, one write at a time

## Problem

fjall can open cleanly with acknowledged records gone. R17 repairs a store that is merely *old*, but
not one that is inconsistent.

## Decisions

- **Log, state and header share one keyspace.** Keyspaces flush apart, so with two a cut journal could
  leave a state newer than its log. With one, what remains is a prefix of the writes. Applying entries
  rides on the next log write or tick, so it needs no fsync.
- **Holes.** A sealed journal that is cut short is followed by the next as if nothing were missing.
  Each write adds a numbered mark and deletes the last, so a hole leaves two marks. The test cuts one
  write out of a journal: fjall opens it, and the marks refuse it.
- **The log goes as soon as all three hold it**, so most entries die in the memtable. The price is a
  snapshot for any old disk.
- **Snapshots go into a second key prefix**, and the old one is swept later. Installing in place would
  make the receiver an empty disk for the duration; `clear()` has broken recovery before.

Two traps were found by reading fjall 3.1.13, and avoided without being reproduced:

- Every write past the memtable's limit queues a rotation, and the worker sends its flush to the same
  bounded queue. A lone worker could block on itself; with two, one spins while the other compacts.
  We keep one worker and rotate memtables ourselves, through a method that fjall hides from its docs.
- Background work shares the visible sequence number, so a snapshot taken during a write might show
  half of it. Views use a snapshot that the writer takes between writes.

## Figures

`measure state 1000000`: 32-byte keys, 300-byte values, three replicas in one process on a shared
32-core machine, warm page cache, three runs.

| | |
| --- | --- |
| Reopen one replica (stopped, not killed) | 16–335 ms |
| First leader after the last has started | 112–184 ms |
| Scan all keys on `Leading` | 346–355 ms |
| Stop the leader until another leads | 30–135 ms |
| Snapshot to an empty replica | 3.7–4.4 s; the slowest commit meanwhile took 37 ms |
| Memory after loading, all three | 433–443 MB |

Not tested here: real power cuts, and SIGKILL of a real process.
