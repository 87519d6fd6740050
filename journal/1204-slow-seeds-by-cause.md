# Slow seeds by cause

Found by the simulator. Before 1200 to 1203, 490 of 2,800 slow seeds from 1000097000000 failed. One was a close (1201), and the rest missed 30 s. Of the first 400, 77 failed, 24 of them counting from *saved*.
Of 400 from 2000097000000, 37 failed, none counting from *saved*. Fourteen runs were read. The others were not sorted.
After them, 66 of those first 400 fail, 22 from *saved*, and 71 of 400 from 1000097001000, where 76 did. All are misses of 30 s. A run changes with any change, so that gain may be chance.

| cause | seeds, by their last digits | round trips at 3 s, where 30 s are ten |
| --- | --- | --- |
| An owed record went directly | 311, 345, 398; roomy 011, 033, 065 | 1 or 2 more. Fixed in 1202 |
| An urgent payment waited for a splice | 308 | See 1203 |
| A top-up behind a claim | 274 | 3, then 4 and two blocks, then 3: over 11 |
| A top-up, and then a second batch | 045 (which awaited a trunk), 071 | 8 and two blocks, and 2 more: over 11 |
| The payer's outbox is long, or it collects too | roomy 000, 038, 056, 063 | A dial of 2, and 2 for each update ahead. The payee then takes 3 or 4, which leaves two updates |

**Seen, and left.** A payer with short expiries asks for a height before each later batch of offers, which costs a round trip. A letter that needs a top-up in mid-session is released before the invitation, which costs another.

## A relay keeps a closed channel

Seed 1000002000182, on 0.6.0. The simulator's drain was wrong. It mined its 440 blocks in under a second, while a phone's `Switch` was on its way, and a relay counts 100 blocks from that.
The drain now lets a round trip pass before each burial. The check is unchanged. That was read from the trace: the seed has run differently since, and none of those 3,200 shows it.

## A tower that has just lost the chain

Found by the tester of the core, and left by 1001. A life counts from the quorum's lowest height, so it can be two blocks short. The higher one was rejected on paper:
one lying tower could then lengthen a life by four blocks, where 1% is promised. `a_short_life_is_whole` is an expected failure.
