# What the fixes up to 4a3ab5a0 cost the main job

The method is that of [entry 4007](4007-what-the-first-fixes-cost.md), with three towers and with four. The two commits ran in turn, three times each.

| | towers | 58a56e08 | 4a3ab5a0 |
| --- | --- | --- | --- |
| Server CPU for a payment, ms | 3 | 18.55, 18.14, 19.00 | 19.39, 19.67, 20.62 |
| | 4 | 20.07, 19.72, 19.91 | 20.07, 19.93, 20.56 |
| From wake to paid, p99, ms | 3 | 1,360, 1,398, 1,399 | 1,399, 1,399, 1,352 |
| | 4 | 1,408, 1,409, 1,408 | 1,383, 1,399, 1,342 |
| From pay to saved, p99, ms | 3 | 986, 978, 986 | 984, 978, 988 |
| | 4 | 987, 985, 989 | 989, 992, 977 |

With three towers the median CPU is 6% higher. Four, which `deploy` now prefers, cost 8% more than 0.7.0's three. The waits are as they were. The fixes were not timed one by one.
