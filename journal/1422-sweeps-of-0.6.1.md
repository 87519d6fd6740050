# Sweeps of 0.6.1

| commit | seeds | fail |
| --- | --- | --- |
| 6edf5a9 | 6,000 plain from 98500000 | [98504393](1421-a-backlog-that-ends-with-a-block.md) |
| 6edf5a9 | 24,000 plain from 99100000 | None |

The second was a release build, and took 953 s on 7 threads. Its digest is 8143d1c0c51c15c6. Both had the old check of R4, and none of the fixes after 0.6.1.

With [the new check](1420-a-reveal-judged-by-a-later-state.md) on that commit, in a dev build, none failed of 400 plain seeds from 99300000, or of 60 from 99400000 for each of `relay`, `phone` and `peer`.
