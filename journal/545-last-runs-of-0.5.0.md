# The last runs before 0.5.0 landed

| Run | Commit | Result |
| --- | --- | --- |
| 20,000 seeds from 84000000 | f467497 | 4 fail, under checks that 0.4.0's sweeps failed too. `docs/figures.md` lists them. None was traced to its cause, or has a scripted test of its own. |
| `tallyfern demo` | 5f109b6 and the version's rise | Exit 0 |
| `scenario headline --scale 0.05` | The same | A clean audit, none missed, and one close, of a payee that vanished in mid-claim. Exit 3: wake-to-paid p99 was 8.6 s, pay-to-saved p99 4.6 s, and the largest replica 331 MB. |

That headline run shared its cores and its disk with builds and the whole test suite, so its waits prove little. A comparison with 79b0479 on an idle machine
gave no result: each run, of either commit, was cut by a limit of 170 s that was too short. **Whether the storm has become slower is unknown.**
