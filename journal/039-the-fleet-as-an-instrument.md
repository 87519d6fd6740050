# Keeping the fleet out of the measurement

## Problem

Wake-to-paid crosses the emulated link ten times or more. Whatever the fleet adds to each crossing is reported
as the system's latency.

## Timers

| option | verdict |
| --- | --- |
| Tokio's timer | It counts whole milliseconds and rounds up, which could add 10 ms or more to a payment. Not measured. |
| Scheduling from the time when a step was due, not when it ran | It would hide the wallet's real work along with the timer's error. |
| `timerfd` under Tokio's `AsyncFd` | Written first. Its safe constructors are deprecated as unsound, and the others are `unsafe`. |
| A sleeping thread beside each shard | Chosen. |

With 300 phones, frames moved 0.13 ms late at the median and at most 0.33 ms at p99 (five runs at once). A held
payment at a 100 ms round trip took 513 ms. The report's `link_lag_ms` keeps this visible in every run.

## Threads

Each shard is one thread with its own runtime and switchboard, so a frame changes no threads. The first guess
was that eight are plenty. In a storm they are not: the wallets' signatures and key agreements head the profile,
and no function of the fleet itself reaches 1%.

20,000 phones, 10 relays, 15 towers, 10,000 held payments, a storm of 10,000 phones with half in 2 s. Alternate
runs on 32 cores that other work kept at a load of 43 to 51:

| threads | link lag p99, ms | wake-to-paid p50, ms | wake-to-paid p99, ms |
| --- | --- | --- | --- |
| 8 | 43, 75, 33 | 639, 657, 606 | 931, 1101, 763 |
| 16 | 16, 14, 16 | 606, 588, 611 | 1002, 759, 1011 |

So the fleet takes half the cores, up to 16. The remaining 15 ms was not separated from the machine's load. A
larger storm needs phones on other machines; shards share nothing but the history, for that reason.

## Memory

A sleeping phone with nothing unfinished is only its stored bytes. Dropping every sleeping wallet would be
simpler, but each payment made while asleep would then decode all of that phone's open payments. The whole
process peaked at 466 MB with 100,000 phones and 35,000 payments, and opened about 2,600 channels a second.
