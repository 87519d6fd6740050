# What a leader's other threads cost

**Problem.** In one run of [9560](9560-the-servers-build-runs-to-its-end.md), leaders that shared their work took a fifth more CPU than those that did not. They share at the storm's peak, when CPU is shortest.

All runs here had a machine of 32 cores to themselves, with the programs playing at once, data in memory and a fresh seed each time. All audits were clean.

## A pool that sleeps

Rayon's idle threads spin and wake each other, which suits jobs that come in crowds. A leader's come one by one, and take about 0.1 ms. Its pool is now a queue whose threads sleep at once. A further thread is woken only for a backlog.

| Servers' CPU for a payment, µs | 8af0aee6 | With the pool and [9562](9562-a-flat-profile.md) | |
| --- | --- | --- | --- |
| `hot1500`, whose leader shares | 1,868; 1,656; 1,719 | 1,747; 1,545; 1,624 | −6.5; −6.7; −5.5% |
| of that, its threads but logic and Raft | 785; 687; 704 | 684; 625; 642 | |
| `storm` at two thirds of its rate, where none shares | 3,353; 3,462; 3,679 | 3,261; 3,391; 3,638 | −2.7; −2.1; −1.1% |

The pool was not timed alone. By the difference it gains about 4% where it is used. The waits were no longer.

## What is left

The same lighter storm was played with each kind of help forced on, in two rounds.

| | Servers' CPU | Wake to paid p50, ms |
| --- | --- | --- |
| One thread | | 1,041; 1,048 |
| The pool | +6.4; +7.2% | 1,029; 1,026 |
| The stand-in, which serves the sockets | +1.5; +4.2% | 1,082; 1,085 |
| Both | +8.3; +11.3% | 1,067; 1,071 |

Most of the added samples were the kernel's, for switching and waking threads.

## A nap that ends before the beat: taken out again

The stand-in lets packets gather for 4 ms. When a beat falls due it wakes the logic before it has read them, so they wait for the next. In 0a321867 it is up 1 ms before each beat.

| | Wake to paid p50, ms | The leader's other threads, µs a payment |
| --- | --- | --- |
| The stand-in forced on, in two rounds | 1,084 to 1,045; 1,082 to 1,054 | 676 to 800; 660 to 789 |
| `hot1500`, once | 1,031 to 1,019 | 610 to 634 |

That is about 35 ms for 6% more of a leader's CPU. Only a busy leader has a stand-in, and runs at full size have fallen for lack of CPU and of packets, not for 35 ms. So the nap stays as it was.
