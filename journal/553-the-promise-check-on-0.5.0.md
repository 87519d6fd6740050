# The promise check on 0.5.0

A release build of f467497, all default parts, and an upgrade from 0.4.0. Two runs at once, on 8 cores each, with fleets' lag under 8 ms.
**Both exit with 1.** Neither lost or doubled money, gave a payment two outcomes, or broke the rule of the cutoff (552). Each found all 58 planted lies.

| seed | no excuse | only the docs | broken |
| --- | --- | --- | --- |
| 1 | 112 | 72 | P1, P3, P8, P12 |
| 7636 | 115 | 87 | P1, P3, P12, P16 |

The others held in both: P2, P4 to P7, P9 to P11, P13 to P15, and P17 to P30. P31 is never exercised.

## Why

| promise | what happens | part | seed 1, 7636 | excuse |
| --- | --- | --- | --- | --- |
| P1 | A leader that alone has lost the chain decides refunds some 15 blocks late. | `leader-chain` | 25, 25 | None |
| P3 | A leader that alone has lost the chain, a peer or the towers leaves wakes unpaid. | `leader-*` | 82, 86 | None |
| P3 | Listed backlogs miss: 500 at 1 s and 64 kbit/s take 48 and 50 s, and 150 at 3 s take 41 s. At 8 kbit/s, 60 at 0.1 s take 36 s, and 30 at 3 s take 35 s. | `slow` | 4, 4 | None |
| P8 | A relay closes with no cause that the check knows. See below. | `day` | 1, 0 | None |
| P1 | A payer whose channel has closed waits past the expiry. | Several | 33, 42 | Docs |
| P3 | Slow links with loss, and slow top-ups with a change of leader. Three in each run were unpaid after 85 s. | `slow` | 35, 40 | Docs |
| P3 | A wallet that has left, with an earlier close in its window, is not paid in a sync of 35 s. | `wallets`, `upgrade`, `power-cuts` | 2, 2 | Docs |
| P12 | A hold in a closed channel shows as `queued`. | `probes` | 2, 2 | Docs |
| P16 | After two restores in 12 s, one across the upgrade, the history brings forward 42,821,331, twice the balance. A `corrected` takes 21,390,528 off a minute later. The balances shown and the payout were right. Not traced. | `upgrade` | 0, 1 | Docs |

The P8 case is probably the check's fault, and its rule stays as it is. The payee was cut off after eight frames, with a payment whose cutoff was block 66, and
its relay closed at 73. That fits the documented close in mid-claim. The rule takes the payment's life from the height of `saved`, which that payer heard only at 84.

The check files three of the four waits after leaving under outages that overlapped them. Their syncs all say that the channel is not ready, as does the fourth's.

## Against 0.4.0

- **Gone:** payments past the cutoff (P3), long expiries (P10), damaged tables (P24), and both findings of `leaving` (P3, P22). `letters` and `requests` now hold.
- **Worse:** the two backlogs at 64 kbit/s, which 0.4.0 paid in time. The 500 took 41 s at 2fa2a90, and 48 and 50 s here. Slow wakes in `slow` are 35 and 40; 0.4.0 had 100 in three runs.
- **Not seen before:** the P8 case, and P16 with no reorg. Whether 0.4.0 has that one is unknown.

## Runs of single parts

| program | part | result |
| --- | --- | --- |
| 2fa2a90 | `slow` | The same four backlogs miss, by 34 to 41 s; 35 slow wakes |
| 2fa2a90 | `wallets`, `deep-reorgs` | Only closed payers' waits (7) |
| 2fa2a90 | `narrow-backlog` | **Stalls** at 40 of 60 in 5 runs of 5, and in a wake of 120 s too (680) |
| 6ca5b2b, and its parent | `narrow-backlog` | Stalls in 4 runs of 5; the parent in none of 7, at 33 s |
| That parent, with only the new width estimate | `narrow-backlog` | Stalls in 6 of 6 |
| 9a8a135, with the old estimate; and with 36 places too | `narrow-backlog` | Stalls in 5 of 6; and in none of 6, but at 52 of 100 payments |
| 9a8a135, with the old estimate | `slow` | The same four miss, but the 500 take 32 s |
| 0.4.0 | `narrow-backlog` | 37 s |
| f467497 | `narrow-backlog`, `past-cutoff` | All 60 by 34.5 s, which is still late; refunded |

In one run each with 45, 70 and 100 payments, 2fa2a90 stalled at 40 of the larger two. 0.4.0 took 34 s, 79 s, and paid 72 of the 100 in 90 s.

**Wrong guesses.** I blamed the stall on a commit after 6ca5b2b, on one lucky run, and then on the width estimate alone.
