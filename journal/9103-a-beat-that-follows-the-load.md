# A beat that follows the load

**Partly overturned** by [9362](9362-a-beat-that-stays-short.md): the beat grows much later.

Most of a relay's cost comes with each turn: a wake-up in cold caches, a round of Raft with its fsyncs, and a packet to each peer and tower that has news.

## What the beat trades

Four programs played together on 12 shared cores: two relays, four towers, 130 payments a second, round trips of 300 ms, and data in memory. This is one round, and all audits were clean.
The last three have the changes of 9101 and 9102, and a relay's beat that is fixed.

| | Servers' CPU for a payment, µs | Wake to paid p50; p99, ms |
| --- | --- | --- |
| Before | 6,572 | 1,353; 1,434 |
| 4 ms | 7,767 | 1,299; 1,373 |
| 14 ms, as before | 5,915 | 1,346; 1,437 |
| 28 ms | 4,918 | 1,416; 1,512 |

So 9101 and the new way of sending gain 10% together. They were not timed apart. No turn here was large enough for 9102.

**The shortest beat stays at 14 ms.** Beats of 4 ms save 47 ms of a wake, for 31% more CPU. Waking for peers' and towers' frames between beats could gain only a part of that, so it was not built.
The end of a turn already starts its round: rounds may come every 8 ms, and turns come less often.

**It grows to 28 ms while the thread waits for a core.** That saves 17% for 70 ms, which pays only when queues would cost more.
The thread's own wait is the signal, as it also shows neighbours, affinities and quotas. The machine's idle share would lengthen beats at half load, where nobody queues. Towers use the same beat.

## Sockets

Under load the stand-in woke for each packet, and a sixth of its time went to `epoll_wait`. It now sleeps for 4 ms between passes, or until the logic has sent something, and it comes at 40% of a core, not 30%.
Each link that the logic woke from outside the runtime cost a write to an eventfd. A relay now hands a turn's outputs to one task.
Locks did not show in the profile, so `net` was not given single owners.

## Together

Old and new played together, once each, with clean audits. The cores shared their caches with builds, which about doubled all times. The new program's beat could then still grow to 35 ms.

| | Servers' CPU | Wake to paid p50; p99, ms, old | new |
| --- | --- | --- | --- |
| One relay at 600 a second | −10% | 1,594; 1,907 | 1,515; 1,685 |
| Two relays of the storm, with all cores busy | −13% | 2,154; 3,550 | 2,399; 3,607 |
| Four relays of the storm, at twice what the cores carry | −26% | 2,311; 3,460 | 3,008; 4,253 |
| The steady load, three programs, beyond what the cores carry | −20% | 2,495; 4,478 | 2,675; 3,887 |

In the last three the phones' own process was starved too, which no beat helps, and the median wait grew. So the longest beat was cut to 28 ms, and it now grows later. That setting has not been timed.

## What is left

**One relay's 2,500 payments a second were not shown.** Offered 1,500 on those cores, the deciding thread was 94% busy. Of its time, reads of the store took 19%, look-ups in the caches 16%, writing the batch 8%, and curves 3%.
Another 12% went to the stopwatches of merchants with a backlog. Those are now read an eighth as often, which has not been timed either.
