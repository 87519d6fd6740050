# Logging what is new

**Problem.** In a profile of 8 relays at 75 payments a second each, the replicas' threads took 38.5% of the relays' CPU. Of all of it, zstd took 9.3% and the map of unsaved changes 7.3%.

Both were waiting for memory. zstd took 20 µs for a real record in a hot loop, and about 120 in place: between two rounds, its table and its 2 MiB window left the cache.
Each of three replicas compressed each value twice, in the entry and in the state.

## Options

1,200 records of one replica had 15.3 MB, of which the entries were 9.8. Values that were new to that stretch were 1.7 MB.

| | packed, MB | in whole blocks, MB | |
| --- | --- | --- | --- |
| As it was: level −3, 2 MiB | 2.4 | 5.4 | The floor of one block each is 4.9 |
| Level −15 | 3.4 | 6.2 | 13% quicker, hot |
| A window of 128 KiB | 8.9 | 11.6 | |
| Only the entries | 2.2 | 5.2 | Half the time hot, but the same table and window on three replicas |
| One stream from the leader | | | Not built: a replica could not begin at any entry |
| **The leader compresses an entry against its keys' last values** | | | The bases are a few kB, and have just been copied |

An entry names the keys of its bases. Any replica that can apply the entry has them, after a snapshot too. A checksum shows one whose state differs.
The leader uses only values of the last few seconds, so a follower finds them in memory or in the table that it has just saved.

With no zstd in the store's log, the applied changes would have cost their whole size. So the log holds a *recipe* in their place: which entries were applied.
A start follows it at the same point, and so passes through the same states as before. Raft's rules and the `Store` trait are unchanged.

The persistent tree became a B-tree that is changed in place, with the start of each key inside the node. Only while a view is held does the writer set old values aside.
Log entries stay in that map: with the header, they were 3 of a record's 18 changes.

## Gain

Old and new ran side by side on eight cores, once, with 3 relays at 225 payments a second and their data in memory. Both audits were clean.

| | before | after |
| --- | --- | --- |
| Relays' CPU, s | 17.5 | 15.4 |
| Towers' CPU, s | 6.2 | 5.0 |
| Phones' CPU, s, which the change does not touch | 14.9 | 15.3 |
| Samples in zstd, of the old run's 12,087 | 1,004 | 180 |
| Wake to paid p50; p99, ms | 1,343; 1,695 | 1,336; 1,692 |

In the profiles, making and reading deltas take 4.1% where zstd took 9.3%, and the map 2.2% where it took 7.3%. They were not timed apart.
[2902](2902-what-is-left-of-a-payments-cost.md) has runs on a disk.

## What it costs

- Applying now reads the store. Without a descriptor it waits. If that read meets damage, the replica gives its store up at once, as it does for a damaged entry.
- A batch of over 512 KiB, a snapshot and a tower's records are logged uncompressed.

## Mistakes, and tests

- The leader's window must count unpacked bytes. At first it freed them only with a batch's last part, which a large batch then never reached. It now goes by the commit index.
- Packing every entry made small ones larger. An entry stays plain unless it shrinks.
- Adding a value that makes deltas to all of the simulated group's traffic overloaded the slow follower in two tests of hand-overs. Their traffic is as it was, and the runs with random faults have the value.
- `a_large_value_that_has_changed_a_little_costs_one_block` went with the store's compression. `a_large_value_is_logged_once_however_often_a_byte_of_it_changes` guards that for replicas.
- The test of catching up at 1 Mbit/s now has random values, as its old ones would have shrunk to nothing.
