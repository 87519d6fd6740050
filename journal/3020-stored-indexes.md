# A takeover reads only what is under way

**Problem.** A new leader read every record to build its indexes: 0.3 to 0.5 s at 50,000 channels, and about 2 s at 200,000. The payments that a failover
caught were the whole slowest 1% of the headline run. The indexes also took about 750 bytes of memory for each sleeping phone.

| Option | For | Against |
| --- | --- | --- |
| Followers keep the indexes warm | No new format, and no more reads or log | Three copies of indexes that grow with sleeping phones: an estimated 500 to 900 MB each at 400,000 channels and a million payments. A restarted replica must still load. The replica would have to hand its changes and snapshots to its owner |
| **Store the indexes** | A takeover, a restart and a sentry all read little. Memory follows use. The simulator runs all of it unchanged | More rows for each payment, and more reads |

Warm followers were not built, as they cannot meet the bound on memory.

## The indexes

A range scan opens each of up to 24 files, and reads past every tombstone. So the usual paths use none.

| Index | Form | Why |
| --- | --- | --- |
| A phone's letters, and its payments | `Lists`: full pages of eight items | A wake makes one read for most phones. A merchant's change writes two pages at most |
| Expiries, and payments by bucket | One row each, written without a read | They are scanned only once a block, or when a payee moves |
| What is under way | `Roster`: numbered slots that are used again | With a key for each record, a new leader would read past about three tombstones for each recent payment |
| Totals | `Sums` | Their few keys are rewritten all the time, which costs a replica almost nothing |

A table's roster is brought up to date as its records are written, so no handler can forget it. One old fault was mended on the way: a letter that owed a decline counted as resting.
A table whose sums are empty is indexed from its records, in the first turn's batch. That converts earlier releases' data, and needs no version.
`Relay::check` compares every index with every record, and the simulator calls it at each sixteenth batch. Half of its relays keep no stored record in memory.

A new leader used to summon, and push, every phone that had mail. It now summons those that had mail and a session, and pushes those whose push was due or under a minute old.
The test of the summons now has one phone that is collecting and one that sleeps on its mail.

A status no longer splits a span of 256 blocks that has over 1,024 payments. It counts them in the earlier band.

## Measured

One run each, on eight cores of a busy machine, at a round trip of 300 ms.

| | Before | After |
| --- | --- | --- |
| From elected to serving, with 50,000 channels and 125,000 held payments | 320 to 750 ms in earlier runs | 42 ms |
| The longest wait behind that failover, in a short storm | | 2,518 ms |
| What a planned move adds to a wake | Up to 770 ms | 435 to 720 ms, and 600 at the median |

The cost is in reads. In a storm of phones that had all left memory, the store's reads took 16% of the leader's main thread, without the kernel's part, and 7% was filters alone.
So tables that a relay has never used are not asked, a receipt is deleted unread, and a hello stands for its member. By count that saves about 8 of a payment's 22 reads. It was not timed.
By count, too, a payment writes about ten more rows that are not rewritten soon, of 40 to 300 bytes.

**A planned move still costs two round trips, not one.** The servers' part is now 30 ms. The rest is the phone's lost flight, its pause of 50 to 150 ms, and its new hello.
To lose no flight, the old leader would have to close each session with its next answer for one round trip before it hands over. That was not built.

**What still grows.** A new leader reads each channel that is funding, closing or replaced, the transactions of the last 100 blocks, the coins, and the unused top-ups. It adds those top-ups up at each block.

## Two large relays: the waits are missed

`scenario large-relays --scale 0.94 --tower-history 0`, once, on 32 idle cores: 376,000 channels and 940,000 held payments each. The set-up took 649 s, and the run had to
end after 15 minutes. So it was stopped 200 s into the script, **and has no audit.** Waits are from the phones' histories, for payments received in the first 160 s.

| | Measured | Target |
| --- | --- | --- |
| From elected to serving | 78 ms | |
| The largest replica, with 60,000 phones awake at its relay; a follower | 743 MB; 160 MB, and 241 after a restart | 1,000 MB |
| Before the storm: median; p99 | 1.4 s; 1.4 to 1.7 s | |
| The longest wait at the relay that kept its leader | **33 s** | |
| The same at the one that lost it | **60 s** | 3 s |

The storm's first minute offers each relay 630 wakes and 1,180 payments a second. The median wait grew by about 4 s in every 10 at both relays, before the kill too, so a leader carried about 850.
Waits were near normal again 40 s after that minute. So the limit is now one leader's rate, and not the takeover.

That run was not profiled. In a smaller one on a busy machine, before the reads above were saved, the leader's main thread spent about a quarter of its time on curves, a quarter on
reads and the cache, and an eighth in the allocator. Not tried: reading a caller's records on another thread while it waits in line; not reading a payer's undecided payments
at its greeting; and keeping what a ping needs in the session, as a phone that pings every 20 s outlasts the 10 s that its records stay.
