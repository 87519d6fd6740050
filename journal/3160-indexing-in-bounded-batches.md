# Indexing an older relay in bounded batches

**Problem.** A leader put all the indexes that 0.6.2 lacked into its first batch, and resigns over one of 512 MiB.
So [about two million held payments](3070-the-new-storage-under-test.md#indexing-an-older-relay) stopped the upgrade.

**Choice.** Cutting that batch into pieces would have left the memory unbounded, and the load longer than the minute after which a leader counts as hung.
A load now indexes 32,768 records of each table at most. If some are left, it gives only a batch, which also stores each table's next key.
The driver commits that, waits until its store shows it, and loads again. Each step begins from the stored state alone, so a crash is no special case.
No `Relay` exists until all is indexed, so nothing is answered and no record changes. Followers stand sentry meanwhile, and index the rest in memory.

**Measured** on a relay of 0.6.2 with 5,000 phones and 300,000 held payments, with two leaders and once all three replicas killed midway.

| | served after | its last load | largest process | load average |
| --- | --- | --- | --- | --- |
| Bounded batches | 45 s | 19 s | 282 MB | About 200 |
| And the books opened by one scan, not a read for each lock | 25 s | 1.9 s | 290 MB | About 100 |

Two million were not run. `indexes_are_made_in_bounded_batches` compares every index with the records after each batch.
