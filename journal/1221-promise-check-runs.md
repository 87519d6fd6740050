# Runs of the promise check before 0.6.1

Release builds on 8 cores, the first two side by side, with 0.5.0 as the old release. The machine's load was mostly 60 to 200. **Every whole run exits with 1.** Each found all its planted lies.
A promise that is not listed held, except P31, which is never exercised.

| commit | seed | check | worst p99 lag | no excuse | only the docs | broken |
| --- | --- | --- | --- | --- | --- | --- |
| ccbccab | 1 | As for 0.6.0, with a blind probe of P15 | 474 ms | 763 | 54 | P1, P3, P9, P11 |
| ccbccab | 76274 | The same | 526 ms | 762 | 48 | P1, P3, P9, P11 |
| 61a0f25 | 2 | With [1220](1220-exact-kills-and-more-parts.md); 18 minutes | 127 ms | 769 | 58 | P1, P3, P9, P11, P15, P26 |

P1, P9, P11, P15 and most of P3 have the causes of [905](905-promise-check-runs.md). P12, P16 and P20 held. These were not in 0.6.0's last two runs:

| seed | promise | what happens |
| --- | --- | --- |
| 1 | P3 | A backlog of 500 at 64 kbit/s took 39 s, as in earlier runs. Played side by side, five such took 31 to 32 s on both 0.6.0 and ccbccab. |
| 2 | P3, P26 | The three sleepers of `replaced`. That commit lacks their fix. |
| 2 | P3 | A payment was refunded early, as its payer was breached just when the payee woke. Earlier runs have that too. |
| 2 | P3 | In `deep-reorgs` a payee waited 48 s, after reorgs of 50 and 82 blocks. It was paid about 43 blocks after the second, and the window is 40. That fits the guess in [551](551-promise-check-runs.md): a coin of its funding came from a close whose window began again. The chain was not kept, so it is not proven, and it has no test. |

`poor-relay` no longer sees any room taken back, as a funded channel now keeps its top-up for two hours.

## Runs of single parts

| commit | seeds | parts | result |
| --- | --- | --- | --- |
| 0.6.0 | 1 | The new parts, `probes` | See 1220 |
| ccbccab | 1 | `upgrade`, from 0.6.0 | P1 for closed payers. P29 held |
| ccbccab | 1 | `cut-short`, `slow-towers`, `void-splice`, `slow-leader`, `replaced`, `probes` | P3 and P26 in `slow-leader` and `replaced`, before their fixes. P8, before its rule. P1 and P15 as above |
| Debug builds of the fixes | 1 | `replaced`, `slow-leader`, `leader-disk`, `leader-log` | Held |
| 61a0f25 | 3, 4 | The seven new parts | Only `replaced` failed |
| a611147 | 1 | `replaced`, `cut-short`, `probes`, `slow` | The first two held, and sleepers were paid in 3 s. P1, P3 and P15 as above |
