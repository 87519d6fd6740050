# A library for cheap phones

**Problem.** The Android library had 15 MB, and no ARM code had ever run.

## Size

By `.ci/android size`, for 64 bits and with musl in place of Android's C library.

| step | MB | compressed |
| --- | --- | --- |
| The release profile, as last measured | 15 | |
| Fat LTO, one unit, `opt-level = "s"` | 9.93 | 5.45 |
| `"z"`, and libsecp256k1's small tables, which are 1.07 MB of that step | 8.31 | 4.28 |
| SQLite without text search, R-trees, JSON and statistics | 7.94 | 4.07 |
| With the second libsecp256k1 of journal 9562, in small tables too | 8.05 | 4.15 |
| SQLite without extensions, dates and its shared cache | 7.97 | 4.12 |

The small tables cost instructions, by callgrind on x86-64: a signature takes 461,000 for 289,000, and a check 517,000 for 424,000. What `"z"` costs was not measured.
Aborting on a panic would drop most of 1.4 MB of unwinding tables, but an app must get its exception. Packed relocations would save about 0.4 MB, and need Android 6 and the NDK's linker, so they were not tried.

## Running it

A test program in Rust would have missed the generated interface, where 32 bits matter most. So Debian's own Python for each machine runs the bindings' tests under qemu-user, against native servers.
conda-forge has no standard library of 1.95 for either target, so it is built from source. The dev profile took several CPU minutes for the wallet's crate alone, and so nothing is optimized.
Both libraries then take 11.5 CPU minutes from cold, and the two tests about 40 s on each, on a busy machine. They passed at the first try.
