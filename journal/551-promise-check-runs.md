# Runs of the promise check before 0.5.0

Release builds, each on 8 cores of a busy machine. **Every run exits with 1.** None lost money, or gave a payment two outcomes. Each found all its
planted lies. A promise that is not listed held, except P31, which is never exercised.

| commit | seed | check | no excuse | only the docs | broken |
| --- | --- | --- | --- | --- | --- |
| cc71ff8 | 1 | As for 0.4.0, so without P29 | 6 | 75 | P1, P3, P12, P15, P22 |
| caa24b9 | 2 | With the new parts | 115 | 85 | P1, P3, P12, P16, P22 |
| ddf1f92 | 1 | The same | 116 | 66 | P1, P3, P10, P12, P20, P22 |
| ddf1f92 | 7826 | The same | 119 | 87 | P1, P3, P10, P12, P15, P16, P22 |
| f5a0c67 | 1 | The same | 113 | 68 | P1, P3, P12, P22 |
| f5a0c67 | 29793 | The same | 122 | 75 | P1, P3, P12, P20, P22 |

Fleets' lag was under 30 ms, but 232 ms in seed 7826's `day`. 0.4.0 had 48 and 130 in seed 1, with the old parts alone.

## Why

| promise | what happens | part | excuse |
| --- | --- | --- | --- |
| P1, P3 | A leader that alone has lost the chain, a peer or the towers keeps leading. 25 refunds are decided some 15 blocks late, and over 80 wakes wait for the whole cut. | `leader-*` | None |
| P3, P22 | After `restore` and `leave` a wallet is not paid, and `leave` exits with 1 though it has sent everything. | `leaving` | None |
| P3 | Four of the five backlogs that 0.4.0 listed as fitting take 32 to 53 s. Two of them, 500 at 1 s and 150 at 3 s with 64 kbit/s, came in time in 0.4.0's three seeds: the fourth round trip costs that. 6ca5b2b did not change it. | `slow` | None |
| P3 | A reorg of 83 blocks undoes a channel's funding, and its payee waits 47 s. Not traced: the funding probably spent a close's payout, whose window of 40 blocks began again. Once. | `deep-reorgs` in seed 29793 | None |
| P3 | A wallet that leaves while a close is in its window is not paid until that has paid out. | `leaving`, and under load | Docs |
| P3 | Slow links with loss, and slow top-ups with a change of leader: 34 to 45 wakes in a run. Once, a payment whose payer was closing was refunded early. | `slow`, `day` | Docs |
| P1, P12 | A payer whose channel has closed waits past the expiry, and an unsaved hold shows as `queued`. | Several | Docs |
| P15 | A `pay` with no id is killed between its last line and its exit, and its repeat pays again: 1 of 150 aimed kills. | `probes` | Docs |
| P16 | Around a reorg, a close is listed as a gain of the whole balance and later `corrected`. The sum and the money are right. 0.4.0 did that too. | `wallets` in seed 2, `deep-reorgs` in 7826 | Docs |

Two are no fault of these commits, and the rules stay as they are:

- P10: three expiries were 3 blocks too long in `upgrade`, all while 0.4.0 still ran.
- P20, in two runs: all six tries of one `restore` fell into 6 s in which the chain was dead. Each exited with 1, and the money came back.

## Trials of single parts, on cc71ff8 with seed 1

The three `leader-*` failed as above. `requests`, `letters` and `thief` held, and so did `reveals` under the new rule. `upgrade`, `deep-reorgs`, `full-disks`
and `power-cuts` showed only closed payers' waits. Smaller backlogs (450 at 1 s, and 20 and 40 at 3 s) came in time in three wakes of three, with no other load.
