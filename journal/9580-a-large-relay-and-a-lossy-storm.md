# A large relay, and a storm that loses packets

**The question.** Neither had run since 0.7.0. Then a large relay's payees waited 33 to 60 s ([3020](3020-stored-indexes.md)), and with loss the p99 was 2.8 s.

All runs here are of 52e9eb8c, a release build, once each, on 12 cores for servers and phones together, with data in memory. Each script was cut off after the storm's peak and the kill at 70 s,
and then shortened by `tools/measure/fold.py`. That keeps every wake and tap, but relays store a fifth of the channels.

## With 3.5% of packets lost

`scenario small-tills --scale 0.1 --loss-percent 3.5 --tower-history 0 --sites 3 --site-rtt-ms 20 --seed 95801`, to 90 s. The audit was clean, and the lag 4 ms.

| ms | p50 | p99 | longest |
| --- | --- | --- | --- |
| Wake to paid | 1,331 | **1,948**, for a target of 2,000 | 3,708 |
| Pay to saved | 705 | 1,643 | 2,685 |

**The guess was that the tail is the transport's timers. It is not.** Away from the kill, 10% of ordinary waits lay between 1.6 and 1.9 s, and 0.4% beyond. That matches the 8% of batches that took the long way, and a run with no loss had 10% of those.
The waits over 2.5 s were behind the kill, and most were the merchant's. So nothing was changed for loss. A wake took 25 kB, as new phones copy every flight.

## A relay with 400,000 phones

| | wake to paid: p50; p99; longest, s | missed | script lag p99, ms |
| --- | --- | --- | --- |
| One relay, and four towers | 1.07; **1.95**; 3.1 | 0, with a clean audit | 34 |
| `large-relays`, which has two, to 110 s | 5.3; 23.7; 45 | **14,403**, and nothing else in the audit | 306 |

The first is `generate --seed 95803 --phones 400000 --relays 1 --towers 4 --rate 120 --cycle-s 18000 --merchants 1 --seconds 640 --rtt-ms 300 --held 1000000 --storm-phones 80000 --storm-near-cutoff 10000 --storm-at-s 40 --kill-machine-at-s 70`, to 105 s.
It has no trunk. Its leader paid 1,300 a second on 1.7 cores, with its logic 52% busy. When that leader was killed under 40,000 awake phones, its successor took 2.9 cores, and waits were near normal after 9 s.

The second had 117,000 phones awake, and they took about half of the 12 cores. A leader got 2 cores, and the other's queue at the door grew from the storm's first seconds.
Trunks then took 500 ms, and a fifth of the batches missed the short way, which adds to the work. So that run shows what starved leaders do, and not what a leader can do. Two large relays have not run on enough cores.

The logic's profile is flat. Curves take a fifth where they are not shared, the store's filters and blocks a tenth, and finding cached records 6%. Nothing there was changed.

## The set-up

In the first full-size run, openings took 571 of 778 s. The servers' machines were then two thirds idle, and the chain's leader used 2.1 cores. Held payments, at 35,000 a second, did fill the machines.

Here an opening took about eight blocks of 100 ms, where `Admission` allows four and a second. So the fleet mostly stays at its least number of visits, which suggests raising that allowance.
But in the spells of that run with twice as many phones awake, the rate was no higher. One machine cannot reach that rate, so the change could not be tried, and was not made. **300 s is still missed.**
