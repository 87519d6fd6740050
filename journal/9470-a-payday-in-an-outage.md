# A payday in an outage

**Problem.** Blank drafts, channels in pieces, four replicas and the towers' late start had been tested only by their authors. The older fleets of `tools/promises` hardly reach the first:
their cutoffs are near, so `stalls` took the short way in none of its 50 claims.

**Changes.** `scripts_stores.py` has six fleets that aim at those four. The judge is unchanged. Three parts of the rig had gone out of date, and gave no verdict:

- No fleet with a replicated chain could be read, as each replica now has a directory beside its config.
- `upgrade-by-deploy` followed the changelog of 0.7.0. It now adds a site and a tower.
- `old-channels` demanded a splice, which only channels from before 0.7.0 get.

## What it found

The program was a release build from just before blank drafts were merged, which had them. No run lost money, or gave a payment two outcomes.

**An outage of one relay closed most channels of another.** In `payday`, 600 honest payees wake for 1 to 2 s, just as their payers' relay hangs. All sign a blank draft, as unsigned drafts do not count against the budget.
Their relay signs 220 blank, which sleepers never cancel, and 10 s later closes on those that no longer fit. The lab's audit called these runs clean.

| The payers' relay | Closes of 600 |
| --- | --- |
| Hangs for 25 s, on 0.8.0 | 0 |
| Hangs for 25 s | 380 |
| Hangs for 5 s | 299 |
| Is cut off from the payees' relay for 5 s | 316 |
| Is killed for 25 s, or only its leader hangs | 0 |

**A payee stayed *closing* over a blank lock on chain,** so the drain of `blanks` gave up on one or two phones. Their balances were right, and such phones could pay.

**Support gave two wrong answers** in a day at the desk by the manual. Once a close's window had passed, it showed an empty channel and no close, until the wallet had synced twice.
After a restore it showed the same balance as open and as closing.

## What held

| Part | Size |
| --- | --- |
| `blanks`, `blank-thief`, two seeds each | 6,474 payments, and 331 breaches, all punished |
| `many-holds` | 3,760 payments |
| `four-sites`, two seeds | 6,860 payments. Service was back within 4 s of a blackout, with one site dark |
| `empty-towers` | 153 breaches, all punished. Towers started 750 to 1,800 blocks past their depth |
| `upgrade`, `upgrade-by-deploy`, `upgrade-power-cuts` and `old-channels`, from 0.8.0 | 3,174 orders |
| By hand: a payer with 475 holds and a payee with 84 claims under way, killed on 0.8.0 | 700 payments, and every balance exact |
| By hand: a day's limit through kills, a restore and a move; a suspended customer's collection, close and leave | Exact to the cent |

In `upgrade-by-deploy`, one command of 0.8.0 ended by SIGHUP while the rig had it paused, before the upgrade. No program of the project sends that signal, and its sender was not found.
