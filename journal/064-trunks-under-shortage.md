# Trunks and coins when funds are short

The first runs on real processes, with 40 million for each of two relays, broke the 30 s promise in three ways.

| seen | cause | change |
| --- | --- | --- |
| `shortage`: 43.8 million were accepted, and 55 payments missed | A trunk that was being funded counted twice, as coins and as a trunk. The payee's relay had half of its funds in a trunk that it did not need, and saw its shortage only when it could no longer top up. | Counted once. A trunk opened with no need takes a quarter. A relay is short once it has more on trunks than in coins. The handover takes 3 blocks, not 5, and none for a drained trunk with a successor. |
| `one-way`: the two largest payments were refunded | Found by reading: a drained trunk can have the cap and a funded one not, and then no third was opened. | A payment is unmet unless one trunk has both. |
| `large-payments`: 46 and 56 s | A cap of twice the payment has no place for small locks beside it. And the relay had split half of its funds into 128 coins, of which a funding can take 32. | Three times the payment. A payment over a tenth of the capacity is rejected. Fundings are sized by the coins at hand, and coins multiply only after they ran out. |

These changes were made together, so their effects are not known apart. Afterwards the longest wait in `shortage` was 14.0 and
12.4 s in two runs, with 246 of the first 400 payments rejected and none later. The one large payment that was saved took 10.6 and 10.2 s;
the second of 3.3 million, which the first version paid in 27 s, is now rejected.

## How much is enough

In `one-way` the largest net flow of a relay is 41 million.

| a relay's funds | rejected | missed | longest wait |
| --- | --- | --- | --- |
| 61 million | 0 | 0 | 8.6 s |
| 40 million | 23% | 0 | 13.3 s |

Nothing between was tried. Caps and reserves take part of the funds, and payments that are still held bring
nothing back. With plenty, a generated script of 6,304 payments made no chain transaction at all.

## Lost phones

119 of 1,000 phones were restored under load. One showed seven payments as pending for ever: the lost wallet had stored their
verdicts before the claim was settled. A relay now repeats a verdict while its lock stands. Then the run was clean, with no
force-close. The very first run had one force-close, of a phone that was lost 172 ms into its wake. Its cause was not
found: after other fixes to restoring it did not recur, in two more runs or in a sweep of 120 moments of loss.

## A storm with no room

4,000 phones with no room woke within 30 s, half of them in the first three. Each top-up takes a coin for a block.

| after running out, a relay wants | coins in one split | refusals | wake to paid, s: p99 | longest |
| --- | --- | --- | --- | --- |
| 4 times the coins | 256 | 4,799 | 16.9 | 21.5 |
| 16 times | 1,024 | 2,794 | 11.0 | 11.7 |

That is one run each, on a busy machine. The second is kept.

## Jamming

The p99 of the flooded merchant's other customer, in three runs at loads of 59 to 135: 636 to 794 ms, 530 to 803 ms
(over the limit of 712), and 501 to 652 ms. Its updates probably wait behind batches of the flood's; that was not profiled.
Among 12,000 abandoned claims it was 553, 546 and 647 ms, and one or two more trunks opened.
