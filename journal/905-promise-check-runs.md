# Runs of the promise check before 0.6.0

Release builds, each on 8 cores of a machine at a load of 15 to 50, with 0.5.0 as the old release. **Every whole run exits with 1.** In none did a user lose its own
money, but for aimed kills (P15), and no payment had two outcomes. Each found all its planted lies. A promise that is not listed held, except P31, which is never exercised.

| commit | seed | check | p99 lag | no excuse | only the docs | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 33308ab | 1 | As for 0.5.0 | 10 ms | 123 | 83 | P1, P3, P9, P12, P15 |
| c03576b | 7832 | With the [new parts](906-new-parts-of-the-promise-check.md) | 15 ms | 857 | 56 | P1, P3, P9, P11, P12, P15, P20 |
| 8e36a92 | 1 | The same | 18 ms | 764 | 64 | P1, P3, P8, P9, P11, P12, P15 |
| 63d6b2f | 2 | With the rules of 960 | 44 ms | 763 | 55 | P1, P3, P9, P11, P12, P15, P16 |
| 3bc66b6 | 1 | The same | Not noted | 763 | 84 | P1, P3, P9, P11, P12, P15, P20 |
| 3bc66b6 | 48163 | The same | Not noted | 802 | 59 | P1, P3, P9, P11, P12, P15, P16 |

`leader-*` and `leaving`, which broke P1, P3 and P22 in 0.5.0, now hold.

## Why

| promise | what happens | part | excuse |
| --- | --- | --- | --- |
| P9 | **New.** 120 victims of a breach pay 17,400 in fees, where the check allows 15,000. Under a window of 30 the quote is soon that of the vaults' dear rung, and a claim lock's penalty follows it, though it has no deadline. It is the cheat's money: each ends far ahead. The limit stays. 0.5.0 keeps it. | `breach`; 40 more in seed 7832's `thief` | None |
| P11 | At 8 kbit/s a payer hears the last of 350 outcomes after 72 to 83 s, and of 150 after about 60 s: over 600 cases a run. Its own payments come in 17 to 24 s. An outbox of 60 is not saved in 78 s. | `busy` | None |
| P3 | Backlogs: 60 at 8 kbit/s take 37 to 39 s (36 in 0.5.0), 30 at 3 s take 31 s (35), and 500 at 64 kbit/s up to 38 s (48). | `slow` | None |
| P3 | Slow links with loss, and slow top-ups with a change of leader: 24 to 35 wakes (43 in 0.5.0). At 8 kbit/s and 10% loss, some were at 1 and 2 s. | `slow` | Docs |
| P3 | A `leave` within an earlier close's window also closes the next channel, and later payments wait for that window. | `upgrade`, `power-cuts` and `deep-reorgs` in seed 7832 | Docs |
| P1, P12 | A payer whose channel has closed waits past the expiry, and an unsaved hold shows as `queued`. | Several | Docs |
| P15 | 11, 5 and 3 of 150 aimed kills of a `pay` with no id paid twice, where 0.5.0 had 1. Its report now goes to two files, which probably moves the gap under the probe's aim. | `probes` | Docs |

P16 in seed 2: two wallets that had left and deposited again list a *reversed* line and a *corrected* one, each of about 20 million. The one that was read sums up rightly.
Only the docs excuse that. It was not traced, and may come from 907 or 981.

Two were faults of the check:

- P9, P15 and P20 in seed 7832: one user in five parts. It deposited, left to its own address, and took the same coin in again. The judge counted two deposits in the
  history. **It now counts the faucet's coins on the chain,** and still finds a history that lists more than those and the leaves explain. Both are planted. That user's history also showed
  [a real bug](907-a-leave-listed-thrice.md).
- P8 in 8e36a92: one close in `day`. The commitment has the claim lock of a payment with expiry 96, and came at block 73. The judge estimates the deadline from the block at which the
  payer heard *saved*, here 85, and so made it 74. The rule is unchanged.

## Runs of single parts

| commit | seeds | parts | result |
| --- | --- | --- | --- |
| 33308ab | 1 | `stalls`, `busy`, `poor-relay` (three drafts), `old-channels`, `tower-disks`, `first-start` | P11 in `busy` |
| 33308ab | 1 | `long-stall` | P3: four payees claim on chain, and wait 58 s for their dead relay's verdicts |
| c03576b | 1 | `upgrade`, `bad-fsyncs`, `slow` | P1 for closed payers; P3 as above |
| c03576b | 2, 3; 1 to 3 | `old-channels`, `poor-relay`, a draft of `stalls`; `stalls` | Held |
| 8e36a92 | 7832 | `wallets`, `upgrade`, `deep-reorgs`, `power-cuts`, with deposits counted on chain | P1 for closed payers; P3 for one leaver |
| 8e36a92, 0.5.0 | 1 | `undone-leave` | P16. A first draft held on both |
| With 907's fix | 7832 | `undone-leave`, `leaving`, `deep-reorgs` | Held |
| 0.5.0 | 1 | `slow`, `breach` | P3 |
