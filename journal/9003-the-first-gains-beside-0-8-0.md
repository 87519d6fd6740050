# The first gains, timed beside 0.8.0

`scenario squeezed --seed 90533` was played by `tools/measure/squeeze.py` on 3e7233da and on e2e0dee7 in turn, as release builds on a 32-core machine of their own.
Every audit was clean, nobody missed the 30 s, nothing was rejected, and the script's lag was 3 ms.

| run | program | wake to paid p50; p99; longest, ms | pay to saved p50; p99, ms | server CPU for a payment, ms | waited for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.8.0 | 1,763; 3,746; 5,373 | 722; 1,773 | 4.39 | 2 |
| 2 | new | 1,692; 2,800; 3,782 | 715; 1,670 | 3.43 | 38 |
| 3 | 0.8.0 | 1,779; 3,795; 5,114 | 726; 1,933 | 4.31 | 21 |
| 4 | new | 1,688; 2,756; 3,724 | 714; 1,659 | 3.33 | 9 |
| 5 | 0.8.0 | 1,757; 11,884; 17,726 | 719; 1,728 | 4.02 | 26 |
| 6 | new | 1,705; 2,938; 4,651 | 717; 1,679 | 3.60 | 8 |

By the medians, the p99 fell by 26% and the CPU by 20%. The targets are a p99 under 2 s here, and half the CPU, so both are missed.
About half of the CPU's gain is the allocator's ([9001](9001-mimalloc-and-the-servers-build.md)). The runs do not tell the other changes apart.
Three runs cannot show that the 12 s of one run in three is gone. The hello was cut to eight offers afterwards ([9002](9002-a-long-hello-on-a-narrow-link.md)), which was not timed here.

The median still has four round trips, and a failover still sets the p99. The p99 of *saved* hardly moved, and that is not traced.
