# An independent check on real processes

The simulator and the fleet share the wallet's logic, but neither runs the command line. Before 0.3.0 we recorded what
clients sent and got back on release builds while nodes failed, and checked the records against the documents. The machine
had 32 cores, and a load of up to 110 from other work. No failed run was tuned.

## What a user is promised

| promise | checked by |
| --- | --- |
| 1. One outcome a payment, by its expiry; received exactly if delivered | Both kinds of run |
| 2. A saved payment survives kills, pauses, and an old, empty or damaged disk | Both |
| 3. Paid within 30 s of waking | Fleet |
| 3. Never delivered past the cutoff, though the relay is cut off from the chain (new) | Fleet |
| 3. Held payments follow a payee that moves; a payer hears within 30 s; every close has a cause | Fleet |
| 4. A phone's own breach is penalized by its relay | Fleet |
| 4. A breach is penalized within the window, with towers down or emptied | Fleet |
| 5. No theft: each balance follows from its payments | Both |
| Reorgs leave no coin counted that is gone, and nobody stuck (new) | Fleet, at depths 2 and 8 |
| One writer: copies, superseded and handed-over files move no money and cannot forfeit (new) | Command line |
| A restore brings back the balance and held payments; a handover can be killed and repeated (new) | Both; command line |
| `pay`, `withdraw` and `deposit --faucet` are safe to repeat with no id (new) | Command line |
| `sync` exits with 0 only with nothing left to collect; `leave` sends everything (new) | Command line |
| The history adds up to the balance (new) | Command line |
| A replica finds damage and refills by itself (new) | Command line |

Not checked here: secrecy, dishonest towers, the cap on places, three old disks, deep reorgs, the upgrade, `deploy`,
quoting of memos, the bindings, and power cuts. Nor are relays that lie or stall claims, so promise 5 is tried only against a breach.
Nor are a trunk's breach, a dead name server, `close` waiting 3 s at most, and promise 3 at its limit of 2 s and 8 kbit/s.

## Fleet runs

Each is a `tallyfern-check script` with server faults, a breach and lost phones. *Rush* adds 1,200 phones, 600 payments that
race their cutoff while two relays are cut off from the chain for 15 s, and the two reorgs.

| commit | script | payments | breaches, all penalized | audit | checker |
| --- | --- | --- | --- | --- | --- |
| df655c4 | `--seed 88101`, rush | 56,600 | 407 | clean | **7** (B) |
| df655c4 | `--seed 88102 --lost-phones 400 --storm-percent 30` | 56,000 | 406 | **5** (A) | **5** (A) |
| df655c4 | `--seed 7109 --phones 600 --rate 30 --lost-phones 250 --sleep-s 40` | 4,200 | 31 | **4** (A) | **4** (A) |
| df655c4 | Two phones, the payer awake at the breach | 2 | 1 | clean | not run |
| df655c4 | The same, asleep | 2 | 1 | **2** (A) | not run |
| 6a1c766 | 88101, rush | 56,600 | 407 | clean | **5** (B) |
| 6a1c766 | 7109 | 4,200 | 31 | **4** (A) | **4** (A) |
| ff23f96 | 88101, rush | 56,600 | 407 | clean | **6** (B) |
| ff23f96 | 7109 | 4,200 | 31 | clean | clean |
| d4abeb5 | 88101, rush | 56,600 | 407 | clean | clean |
| d4abeb5 | 7109 | 4,200 | 31 | clean | clean |
| d4abeb5 | `--seed 41977 --phones 2000 --rate 100` | 14,000 | 90 | clean | clean |

No payment was delivered twice, as one had been in an earlier run of 7109.
The three runs of d4abeb5 had 113 waits over 30 s, each with a cause that the promises list, and 6 payments that ended as *elsewhere*.
Of the first rush, 426 were delivered and 174 refunded.

## Command-line runs

Users pay, sync, withdraw, deposit, leave, close, restore beside a living phone, run copies and hand over for 150 s. About a third of
those commands get a SIGKILL timer, and are repeated. Leaders and towers are killed, paused and emptied, whole relays are killed, and a byte of a
follower's table or journal is changed. At the end everybody leaves, and the payouts are read from the chain.

| commit | seed | users | commands | payments | restores | handovers | server faults | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| df655c4 | 1 | 36 | 21,275 | 2,758 | 92 | 116 | 27 | **C** 489 times |
| df655c4 | 2 | 36 | 16,608 | 2,473 | 70 | 91 | 24 | **C** 458 times |
| df655c4 | 3 | 12 | 6,315 | 909 | 23 | 29 | 26 | **C** 178 times |
| 6a1c766 | 1 | 36 | 21,570 | 3,032 | 83 | 110 | 26 | **C** 545 times, **D** once |
| ff23f96 | 1 | 36 | 22,670 | 3,189 | 113 | 114 | 27 | none |
| d4abeb5 | 1 | 36 | 21,818 | 2,883 | 95 | 123 | 27 | **D** once, so the run failed. It was not run again. |

All else held, and all 22 damaged tables were set aside. Money is exact for users who never restored. For the others, whose history
is lost, chain fees are only bounded. `sync` is held only to payments saved 1.5 s before it, or 10 s around a relay's fault. The
checker found each of eight lies that we planted in a log.

The scripts for a retried withdrawal, coins left by `leave` and a history without the chain passed on all four commits.

## Findings

| | what | cause |
| --- | --- | --- |
| A | A saved payment has no outcome in the history. The payer's money is whole. | Each payer was restored, and its relay punished. The promises say that such holds end as *elsewhere*. The fleet drops that event and neither judge knows the case, so the record cannot show that the wallet said it. |
| B | Closes with no cause, and phones that never reopened. | The checker. A reorg confirmed a commitment again after the phone's next channel had opened, and it took that for a close of the new one. |
| C | A `copy` shows nothing spendable, while its history adds up to the whole balance. | No line or field accounts for a copy's channel. Wallets in every other status that we saw added up. |
| D | An order with no id was paid twice: twice in 6,084 killed `pay` commands. | Each was killed after its last line, and its repeat got a new id. That fits the documented gap between noting success and exiting. |
| E | A `restore` that is killed as it finishes cannot be repeated: 4 of 381. | It exits with 1 and says to name another wallet, which would close the channel again. |
| F | A payment that was unsaved when a restore landed is `queued` on the old phone and `elsewhere` on the new. | Neither says that it was not paid. No money moved. |

f5a321b fixed C, and A by recording *elsewhere*: the wallet does say it. 8703e25 fixed B, and its checker passes the three kept records of
the rush. Seed 88102 was not run again.

f5a321b also fixed E. Since then none of 208 restores has failed, with 118 kills. One was killed after its channel had opened, and its
repeat succeeded and closed nothing.

D and F are open at d4abeb5. In its run a `pay` of 59,718 was killed after it had printed *saved*, and both it and its repeat were
delivered. The checker's other 67 findings are that pair, seen in later histories. Each payment was delivered once, and the promises
list the gap, but a user who goes by the exit code pays twice.

Our first small script for A left the payer awake, and it heard its refunds before it was lost.

## Review of a805b7e to d4abeb5

This was by reading. The lab's audit and `tallyfern-check` did not change, and no test was removed.

| change | as strict as before? |
| --- | --- |
| `history` no longer excuses a correction after an undone deposit | Stricter |
| `violation` allows the warning that a reorg has cancelled a withdrawal | **No.** That case was a finding. Cancelling is allowed, but the excuse covers every phone of a harsh run in which anything was undone. Withdrawals are not compared with the chain there, so no seed would catch a false warning. |
| The simulated user repeats a restore that crashed during an earlier one | Yes. No check changed, and a user would do so. |
| The test of a replaced trunk finds its trunk by a helper | Yes. It is the same expression. |
| Four new rows under promise 1 | The promise is narrower. They state faults that are not mended. |

| commit | against promise 1 |
| --- | --- |
| 05a16b5 | Holds. One record still decides, and the new attempt passes the cutoff's gate. A relay can lose if a void trunk comes back. The breached trunk has no test. |
| 27dfa0f | Stops the second *received*. The payer is refunded while the payee keeps the liar's money, which is now a listed limit. It also declines a claim that lapsed in a punished channel, which is then refunded though it could be paid. |
| 12f195b | Let a peer with the preimage get round the cutoff and the check for a void channel. 9861892 mends both, and tests the first. |
| 9861892 | A claim that it refuses for want of a tip is answered *await the token*, and is repeated only by a new leader. So one failed read within 100 blocks of the cutoff can leave the payee *pending* and the payer refunded. The listed limit names only relays that are apart. |

## The last repeat

On 7b364fb, after the last fix, the two fleet runs, the command-line run and the three scripts passed at the first attempt:
60,800 fleet payments, 438 breaches all penalized, and 3,116 payments on the command line. D did not show, and is not fixed.
