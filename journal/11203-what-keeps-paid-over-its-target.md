# What keeps *paid* over its target

**The question.** The target for wake to paid is a p99 of 2.2 s over the full-size run. Four causes were suspected: the busiest merchant's backlog, a batch that waits for its slowest trunk,
batches that miss the short way, and steps that double while cores are idle. Which is worth a change? **None of them is enough, and nothing was built for them. The target is not met.**

## Who waits over 2.2 s

These are the waits of [the run of 436afd25](11000-the-first-fixes-at-full-size.md), without those that overlap 87 to 114 s. Of 2,202,943 waits, 22,029 may be over 2.2 s, and 113,607 were. Each is in the first row that fits it.

| waits | |
| --- | --- |
| 46,786 | Their own relay's brake was on. 13,874 of these began outside the storm's first 47 s |
| 2,801 | Their own relay changed leader |
| 3,661 | A merchant's backlog of over 250 letters |
| 30,478 | Others that began from 66 to 87 s, when the storm had two sites, and hosts were 18 to 24% idle |
| 19,392 | Others that began in the storm's first 26 s |
| 10,489 | All the rest |

So the brake's line is twice the allowance by itself. With no brake, no new leader and no backlog, 60,000 would still be left. The storm needs more slack in CPU.

## The four suspects

**The merchant's backlog** is 3% of them. Of 31 backlogs, three had more than a few letters over 2.2 s outside the site's loss, and each of those had more than one state holds.
A trace of a nap of 8 s, at about 320 payments a second, shows where the time goes:

| ms at the relay | |
| --- | --- |
| 40 | The greeting has 2,000 letters |
| 360 to 640 | Their releases come, and then their locks. The draft of 84 that the phone had signed before its nap is backed, and only then can the backlog be drafted |
| 1,040 | The backlog's first state is backed, with 1,624 letters |
| 1,480 to 1,680 | Its reveal comes, and the verdicts leave. The phone shows them at 1,900, and the next state's 292 at 2,300 |
| 1,520 | 900 more letters are shown, as this payee had earned only 2,000 places. They are paid at 3,200 |

The draft from before the nap costs 600 ms, and R10 lets nothing replace it. Larger states would break 0.9.0's apps. More places for a payee that has not earned them would save the last row 900 ms. That was not tried, as the full size's merchant has them.

**The slowest trunk** is at most 6% of them. In the storm's first 26 s an ordinary payee's wait grew with its letters:

| letters | 1 | 2 | 3 | 5 | 8 or more |
| --- | --- | --- | --- | --- | --- |
| Median, ms | 1,550 | 1,619 | 1,648 | 1,696 | 1,777 |
| Over 2.2 s | 6.5% | 9.1% | 10.3% | 13.1% | 17.6% |

If every letter were paid as if it were alone, 6,400 fewer would be late. To get a part of that, a relay must split batches sooner. Each split costs the late letters a round trip, and towers two records, while hosts are short of CPU.

**The short way** was taken by 92% of the batches in a storm of a sixtieth of the size, and 0.3% were missed. An earlier trace had put nearly all the others down to a letter near its cutoff, for which R32 allows no blank draft.
Those take about 1.66 s in calm, so they are the first to cross 2.2 s under load.

**Steps double** mostly on slow machines. In the same 26 s, two hosts lost 27 and 29% of their time to other tenants. Their commits took 329 ms of a wait, where the other ten had 161 to 212, and calm has 141.
Seven relays had 22 to 41% of their ordinary payees over 2.2 s, and the other 33 had 3 to 7%. The trunks' step grew on every host, from 233 ms to 324 or more. The likely reason is that a third of the wakes with three letters have one from those two hosts' six relays.
So the cores that were idle were mostly on other machines.
