# Four replicas, far leaders and late towers on real processes

Each figure is from one run on 12 cores that ran nothing else, while the machine's other cores were busy.

## A blackout

`scenario blackout --scale 0.1`, with a development build. The figure is the longest wait of a phone that wakes as a majority returns, and the target is 4 s. Both audits were clean, and no payment was missed.

| Fault | First | With a second word on the tip |
| --- | --- | --- |
| Three of four sites have power again | 2.4 s | 2.5 s |
| A site restarts beside a silent one | 5.7 s | 4.9 s, for one phone. The others waited up to 2.7 s |
| A silent site returns, and another is dead | 4.9 s | 2.6 s |
| Two sites start on empty disks | 9.4 s | 9.6 s, for five phones. The others waited up to 1.7 s |

The replicas are not what the phones wait for. Where I read the logs, the chain and every relay served within about a second.

A tower doubts the first word on the tip after a silence, and the second came with the next page, a second later. Until then it told phones that it was behind. A phone on a quick link uses up its eight quick tries in that time, and then pauses for 2 s or more.
So a follower of the chain now asks again after 0.3 s. The tower's rule is unchanged.

**The target is still missed** for the few phones that are greeted before their towers have the tip. In the simulator and in five small real runs such a phone loses only the 2 s. I did not find why it loses 6 to 9 s in the scenario. Shorter pauses would add to the load of towers that are already short of CPU, so I left them.

A run on cores that were shared with a load of 130 missed 474 payments, in a drain with no capacity left. It lost none.

## The cost of a fourth replica

2,000 phones, 130 payments a second, sites 20 ms apart, and one release build playing both at once.

| | Three | Four |
| --- | --- | --- |
| Server CPU for a payment | 3.45 ms | 3.89 ms |
| Fsyncs for a payment | 3.9 | 5.0 |
| Wake-to-paid p50; p99 | 1,966; 2,079 ms | 1,983; 2,099 ms |

So it costs 13% more CPU, where the prototype, which spared no follower, took 17%. A group of three gains only the pings, which are eight small frames a second. That was not timed.

## A far site

From 5 s into a run of 90 s, the site that leads the chain and a relay is 400 ms further away. Phones have a round trip of 300 ms.

| | Wake-to-paid p50; p99 |
| --- | --- |
| No far site | 1,348; 1,434 ms |
| Before, when no leader moved | 1,609; 6,482 ms |
| Now, when both leaders move | 1,373; 3,991 ms |

The second row is a release build, and the others are development builds. A leader needs about 10 s to be sure, and the p99 includes those.

## Seeds

38,400 seeds of the replica's simulator lost no batch. They were shared evenly among three, four, four with two emptied disks, and three that grow. Four failed by being late:

- In three, a group did not count its fourth. In the two that I traced it was idle, and Raft still probed a follower that had every entry. That is fixed, and all three pass.
- In seed 8437 with two emptied disks, the only replica that could win still stretched its election's clock tenfold, from congestion that had just ended. The group served again within 18 s, and the test allows 8. That stays.

## A late tower

A real tower beside a chain of 10,000 blocks starts `bury_blocks` below the tip, refuses a claim in a channel that closed before, and punishes a later breach. No chain of 10 million splices has been built. What the tower reads at its start no longer depends on the chain's age.
