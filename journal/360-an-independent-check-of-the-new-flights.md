# An independent check of the new flights

0.4.0 changes what a phone sends, how it travels and how servers store it. So we extended [the check of 0.3.0](256-an-independent-check-on-real-processes.md):
record what real wallets send and get back on release builds while nodes fail, and judge that with code that shares nothing with
the audit. The machine had 32 cores, and a load of 30 to 140 from other work.

No run lost or doubled money, or delivered a payment past its cutoff. There are four findings, and the first breaks promise 3 as written.

## What a user is promised

| promise | checked by |
| --- | --- |
| 1. One outcome, by the expiry; received exactly if delivered | Every run |
| 2. A saved payment survives kills, pauses, and an old, empty or damaged disk | Every run with faults |
| 3. Paid within 30 s, up to 3 s, 8 kbit/s and 10% loss; a top-up fits at 3 s (new) | *wet*, *slow* |
| 3. Never delivered unless the payee was in touch by the cutoff, though locks are taken in advance (new) | *wet*, *rush*, command line |
| 4. A breach is penalized in the window, by a tower that has refilled from its mates too | Fleets, above all *logs* |
| 5. Each balance follows from its payments | Every run |
| A draft binds only once it is signed, and every close has a listed cause (new) | Fleets |
| A hello counts once; an offer in it is saved once, with an expiry within 1% (new) | *wet*, *cli-wet* |
| Where UDP is blocked, TCP carries everything (new) | The same |
| A torn write is dropped; a changed byte, a hole or a missing file is found and mended (new) | *logs*, *cli-wet*, *cli-groups* |
| A replica with an old or empty disk neither votes nor answers before it has caught up | *cli-wet*, *cli-groups* |
| A dead leader, or a dead group of towers, stops no payment (new) | *logs*, *wet* |
| A group is added, opened, retired and removed under load (new) | *cli-groups* |
| One writer, restores, handovers, safe repeats, a truthful `sync`, a history that adds up | Command line |

## Method

| run | what happens |
| --- | --- |
| *rush*, *lost*, *cli-1* | As for 0.3.0, with the same seeds. Where a byte of the journal was changed, one of the log is. |
| *wet* | 3,140 phones on packet links: up to 10% loss, fades, no UDP, a small MTU. Wallets restart in mid-flight. 500 payees race a cutoff, and 200 of them fall silent just before they are paid. Server faults and a breach. |
| *logs* | 1,500 phones. All towers and whole relays are killed, and given half a record. Logs are spoilt in six ways, and a group is dead for 38 s. Then 450 channels are breached while one tower of each group runs, whose log had been spoilt. |
| *slow* | 600 payees with one to five payments, on links of 2 and 3 s. No faults. |
| *cli-wet* | 28 users of the command line, each behind a link of our own that loses, blocks, reorders and repeats packets. Commands are killed at a random packet, and servers just as they write their log. Six users come near their cutoffs. |
| *cli-groups* | 20 users and the same server faults, while the only group of towers is replaced. |

The last two also set a trap. One follower is paused and a payment is saved. The leader dies, and the other follower comes back with an
old or empty disk. Nobody may serve until the leader is back, and the payment must then arrive once.

Fleets are judged by `tallyfern-check` and a script of ours, and the command line by a script alone. They found all 27 lies that we
planted in real records. One more planting was missed at first, as it changed no answer, and we replaced it.

## Runs

| commit | run | payments | result |
| --- | --- | --- | --- |
| 6904461 | *cli-wet* | 0 | `up` never opened a trunk. That was known, and is fixed in the next commit that we ran. |
| 6904461 | *logs* | 11,160 | Clean. 456 breaches, all penalized. |
| 6904461 | *wet* | 9,555 | **A** 23 times, **B** 2, **C** 1 |
| 9aea91e | *wet* | 9,555 | **A** 24, **B** 3, **C** 1 |
| 9aea91e | *slow* | 1,526 | **A** 84 |
| 9aea91e | *lost* | 4,200 | **C** 3 |
| 9aea91e | *cli-groups* | 943 | Clean |
| 9aea91e | *cli-wet* | 796 | **D** 3 |
| 9aea91e | *cli-1* | 2,880 | **D** 1 |
| 9104ec8 | *rush* | 56,600 | **B** 2, **C** 4. 403 breaches, all penalized. |
| 9104ec8 | *logs* | 11,160 | Clean. 456 breaches, all penalized. |
| 9104ec8 | *cli-wet*; *cli-groups* | 693; 938 | Clean |
| 9104ec8 | The three scripts of 0.3.0 | | Clean |
| a9dae2c | *wet* | 9,555 | **A** 14, **B** 3 |
| a9dae2c | *slow* | 1,526 | **A** 73, with two top-ups at 3 s and no loss, in up to 31 s |
| a9dae2c | *lost* | 4,200 | **C** 1 |
| a9dae2c | *cli-1*; *cli-wet* | 2,925; 810 | Clean. D did not occur. |
| a9dae2c | *cli-wet*, with many more restores | 385 | **C** 1, **D** 1, whose money came back. Two false alarms, below. |
| a9dae2c | *cli-wet*, short, to try the mended check | 27 | Clean |

We changed the check three times after a run:

- The first *wet* missed most of its races, as we had not allowed for the blocks that a stopped chain loses. With that mended, 442 racing payees in two runs were away at their cutoff, and all were refunded.
- For D, the command line's run used to end with the money locked, and called it stuck. It now mines past the expiry, and demands the money back. That goes only for a payment shown as `queued`.
- That mining let two trapped payments expire before their payees had synced, and we took the refunds for losses. They now sync first.

## Findings

**A. Promise 3 does not hold on a slow link that also loses packets.** Everybody was paid in the end. The links ran 2 to 4 ms late at p99, so the load
is not the cause. These are the wakes of the first *slow* that took over 30 s:

| link | no loss | 3.5% | 10% | longest |
| --- | --- | --- | --- | --- |
| 2 s, 64 kbit/s | 0 of 40 | 0 | 0 | 20 s |
| 2 s, 8 kbit/s | 0 of 40 | 1 | 3 | 38 s |
| 3 s, 64 kbit/s | 0 of 40 | 0 | 3 | 37 s |
| 3 s, 8 kbit/s | 0 of 40 | 4 | 7 | 40 s |
| 2 s, with a top-up | 0 of 20 | 1 | 8 | 45 s |
| 3 s, with a top-up | 0 of 20 | 5 | 20 | 77 s |

**B. `tallyfern-check` calls a listed close needless.** Each payee lost coverage in mid-claim and came back after the payment's
deadline, and its relay then closed. That fits a signed void draft, which the protocol lists and the checker does not know.

**C. An expiry can be longer than was asked.** A phone counts blocks by its clock for two minutes, whatever the
payment's life. After the chain had stood still, lives of 43 to 56 blocks came out 2 blocks longer, where the manual allows 1%. One of 66
came out 3 longer after its relay had been out, probably as a late answer's height is counted on from the time of the question.

**D. A payment that was never saved can lock its money for a day, and shows as `queued`.** The payer is cut off, killed or restored in
mid-update, and its relay publishes a state that has the hold. `leave` fails until the hold has timed out. Promise 1 lists that wait for a closed channel, but
the manual says that a queued payment is in the outbox, and that a restore drops it. In *wet* two such payments were rejected after their expiry, with the balances right.

## Not checked

- Secrecy, and relays or towers that lie. Promise 5 is tried only against breaches.
- Real power cuts: a killed process loses no unsynced write, so we tore the logs ourselves.
- A breach after a group is retired, `deploy`, places running out, three old disks, deep reorgs and the upgrade.
- The counts of round trips, the times of a failover, and the table of backlogs.
- Wrong clocks, a phone that changes its address in mid-flight, and the bindings.
- Top-ups ahead of need happened in the fleets, and are checked only through the balances.

## The repeat on the final code

All parts ran at once on 5dae2e1, in 335 s at a load of about 18. **The check failed,** on two of the findings above.

| part | result |
| --- | --- |
| The three on the command line, the damaged logs, and the three fault scripts | Clean |
| `slow`, `wet` | A: 98 and 22 payments waited over 30 s. The examples that `wet` lists are all on its slow links |
| `rush`, `lost` | C: 4 and 2 expiries were too long after the chain stood still. The audit and `tallyfern-check` were clean |
| Planted lies | 26 of 27 found. A late decision in a command-line record was missed, and we did not find out why |

No money was lost or doubled, nothing was paid past its cutoff, and no close was needless.
