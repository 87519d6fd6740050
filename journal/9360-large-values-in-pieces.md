# Large values in pieces

**Problem.** A channel was stored whole, at its relay and in its wallet's account. With 5,500 payments held, one more wrote fifteen times as much to the wallet's file as with none.
A relay's log has deltas, but only against values of the last few seconds, and only for batches of up to 512 KiB. Three replicas still unpacked, saved and compacted the whole record.

| Option | |
| --- | --- |
| A row for each hold | Not built. A hold is in up to three states, so the channel's type, the wallet's store and every reader of old data would change |
| Pieces of a fixed size | Not built. Holds are sorted by hash, so an insertion would move every later piece |
| **Pieces that are cut by their content and named by their hash** | One small module serves both stores, on the library `fastcdc`. Two states share their pieces, and old data is just a value that has none |

A value of up to 12 KiB is stored as before. Trunks stay whole: their locks all change within a second, and a piece with a new name has no base for a delta. That was reasoned, and not timed.

## Gain

| Bytes that `wallet pay` writes, three times each | before | after |
| --- | --- | --- |
| With none held | 206 to 210 kB | The same |
| With 500 | 486 to 498 kB | 362 to 428 kB |
| With 5,500 | 3,029 to 3,325 kB | 445 to 515 kB |
| A payroll of 5,000, once | 35 MB | 29 MB |

The aim was at most twice as much as with none, and it is 2.3 times. In the simulator, leaders write 18 kB for one payment beside 3,000 holds, where they wrote 337 kB.

## What is left

- CPU still grows with the holds. Each step encodes and hashes the record, and each new state hashes every hold's script for its split.
- An update that changes hundreds of holds rewrites nearly every piece, once.
- **A restore is still quadratic.** At 30,000 lines, 21% of its 5.4 s of CPU encoded the pages read so far after each portion, and 26% stored them. Pieces should shrink the second part, which was not timed.
  Storing less often would lose progress on a phone whose wakes are short, so the pages need rows of their own.
- A payroll still has at most 8,192 rows, and the chain's memory was not looked at.
