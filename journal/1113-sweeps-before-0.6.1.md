# Sweeps before 0.6.1

Release builds. Every sweep is listed; those of single fixes are in their files.

| commit | seeds | fail |
| --- | --- | --- |
| 601ab21 | 4,000 plain from 98000000 | None |
| 94c123c | 16,000 plain from 98100000 | 98112510, [fixed](1002-a-denied-claim-is-not-made-again.md); 98107806 |
| 94c123c | 6,000 `relay` from 98200000 | Three, [all in 0.6.0 too](1320-a-bid-that-outlived-its-flood.md) |
| 94c123c | 3,000 `phone` from 98300000, and 3,000 `peer` from 98400000 | 17 and 10, all on the ledger that forgets. Not traced one by one |
| 94c123c | 600 slow from 1000098000000 | 90, all on the 30 s |

**98107806** is a false alarm, by its trace. In one turn the phone revealed state 1's two preimages, which two towers had acknowledged, and went on to state 2. Both payments were *received* before the frame left.
The check looks at the state that is stored when a frame leaves. It is unchanged, and the seed has no scripted test.
