# The fixes of the known losses, timed beside 0.8.0

The question was whether the fixes had slowed the main job. None of them was meant to speed it up.

`scenario squeezed --seed 90417` was played by `tools/measure/squeeze.py` on 3e7233da and on f8c4bcbe in turn, on a 32-core machine of their own,
with four towers in a group on both sides. Every audit was clean, and nobody missed the 30 s.

| run | program | wake to paid p50; p99; longest, ms | pay to saved p50; p99, ms | server CPU for a payment, ms | waited for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.8.0 | 1,956; 4,474; 8,711 | 772; 4,937 | 5.21 | 104 |
| 2 | new | 1,778; 3,783; 6,504 | 727; 1,966 | 4.40 | 47 |
| 3 | 0.8.0 | 1,757; 3,768; 5,320 | 720; 1,819 | 4.30 | 2 |
| 4 | new | 1,752; 3,718; 5,473 | 719; 1,856 | 4.33 | 3 |
| 5 | 0.8.0 | 1,757; 12,633; 17,929 | 717; 1,729 | 4.20 | 1 |
| 6 | new | 1,810; 12,641; 18,085 | 730; 2,211 | 4.84 | 48 |

There is no difference that these runs can show. The short page before many deliveries (8075) came later, and was not timed.

**Open.** One run of each program had a p99 of 12.6 s, and run 5 had a quiet host. Two values that close suggest a timer, perhaps in the failover
after the site's loss, and it was not traced. Each run also rejected one payment, for a reason that the script does not print.
