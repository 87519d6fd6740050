# A large tower, and its stall

[1045](1045-a-tower-past-100-million.md) saw writes wait for up to 25 s once a store had 8 GB. That had two causes.

## Choosing a compaction

lsm-tree chooses a step by trying every range of a level's tables, inside the gate that a save also needs. Tables had 8 MiB, so at 8 GB a level had a thousand.
A tower's store with every size divided by 128 was written to flat out, on a busy machine. `perf` found over 70% of its samples in that search.

| tables | how far it came, at the true scale |
| --- | --- |
| Of a fixed size | 5.8 GB in 31 s, with a write of 9.5 s. It had not reached 11.5 GB when it was stopped, after about two minutes |
| **Doubled whenever there would be over 1,000** | 98 GB in 197 s |

A strategy of our own is not possible, as lsm-tree does not export the types that one needs. Large tables from the start would make a small store rewrite a large first level.

## Writes that outrun compactions

Even so, that store's writes waited for 0.3 to 5.6 s, whenever they were 36 saves ahead. Only a refill, a salvage and the deletion of buried records write that fast.
They now yield once the store is 16 saves ahead, which leaves 20 to uploads. Copying slows to one request a second for each mate, and does not stop, as a rewrite can last hours.
Uploads that by themselves outrun the compactions still wait.

## Measured

`growth --refill` gives one tower a history. It then refills from a mate, and punishes 20,000 breaches by the copied records. All the while it takes 600 updates a second, with two pages each.

| one run each | 15.6 GB in memory, eight cores of a busy machine, the test profile | 59 GB on ext4, an idle machine of 32 cores, a release build, `--cold` |
| --- | --- | --- |
| Records | 46 million | 175 million |
| Refill | 1 million, at 20,700 a second | 3 million, at 18,000 a second |
| Waits during the refill | p99 31 ms, longest 60 ms | Not printed |
| Breaches | All punished after 10 blocks | 6,725 were still open |
| Waits during the breach | **p99 943 ms, longest about 1 s** | Not printed |
| Peak memory | 273 MB | Not printed |

The large run was given 560 s, which was too little, and was ended in mid-breach. It shows only that such a store refills as fast as a small one.

## What it leaves

- No pause was to exceed 0.5 s. That is missed in the breach, whose 20,000 commitments come in one block of ten times the chain's cap. It was not traced.
- The steady size is 155 GB, and no disk at hand had that.
- The history is loaded into the last level. Only the scaled store had levels that had grown by writes.
- At this rate a refill of 450 million records takes seven hours.
