# A write-ahead log of our own

**Problem.** At 75 payments a second a relay, a payment sent 189 kB to a journalled ext4 disk. Two fifths were the file
system's own journal, as each fsync filled a hole in fjall's sparse journal file.

## Libraries

A synced append of 2,500 bytes, on journalled ext4, once files were being reused. Two runs of 6,000, at a load of 28.

| | kB to the device | CPU, µs | also |
| --- | --- | --- | --- |
| okaywal 0.3.1 | 6.6 | 60–65 | Its README says not to use it in production, and that its format is unstable. |
| raft-engine 0.4.2 | 6.6 | 65–76 | It needs protobuf 2.28, which has RUSTSEC-2024-0437. |
| Whole blocks, through the page cache | 4.1 | 42–54 | |
| Whole blocks, direct | 4.1 | 38–55 | |

Both libraries pack records back to back, so most fsyncs write two blocks, one of which holds an acknowledged record. At three
fsyncs that is 7.5 kB of a budget of 35. Padding records for them would have closed that gap, but only by counting their framing
from outside, and it was not tried. With what the last column says, neither would do. So the log is ours: about 400 lines, with
zstd and xxh3 for the hard parts. It holds no keys and is never searched; the store is still fjall.

## Choices

- **Two files in turn,** not a ring. A file is free exactly when its changes are in the tables, and a large record just lengthens it.
- **A checksum and the record's number in every sector.** That costs 2.3%, and tells a torn last write from a damaged one, which
  fjall's journal could not. A tower stores its users' bytes, and none of them can lie where a header is read.
- **Through the page cache.** Direct writes took 2% less CPU side by side, but some file systems refuse them.
- **Old releases must refuse the folder,** as they would miss the log. So the first write goes straight to the tables, with a
  new version. 0.3.0's program does refuse both kinds of folder, and names the versions.

## Power cuts

- All three servers of two relays and three towers lost power together five times, at 700 payments a second. Of 132,472
  payments none was lost or missed, no store was set aside, and 1,000 later breaches were all punished. One channel was force-closed.
- A bare store that wrote flat out, and saved every 300 kB, lost power 40 times. Each time it held every acknowledged write, and
  exactly a prefix of all writes.

Those cuts never tear a 4 KiB block. The tests tear a record at every sector.

## Wrong guesses

- Growing a file by one write of 256 KiB made Linux cache it as one piece. Each record then counted as 80 kB written,
  though the device saw only its blocks. Files now grow a block at a time, and are read without read-ahead.
- The first reread of the log followed its growing end, and never came back to the start. A test of real processes found it.
