# A relay that signs

The simulator's older cheats only drop or edit messages, and its money checks stand down for them. `--cheat relay` is a host with none of the real relay's
logic, and [a judge](../docs/internals/simulator.md#cheats-that-sign) that reads the chain. For the channel of 700 to 703 it spoils the signatures on successes, floods at up to
120 times the usual fee, has any offer that was ever broadcast mined, and hosts channels of the older kind until it splices them.

## What it found

761, 763, 764 and 766 are fixed. 762 and 765 are open, and the cheat is kept from their three moves.

| Seeds, from 90,000,000 | Cheat and product | Failed |
| --- | --- | --- |
| 0 to 1,499 | Before the new moves | None |
| 0 to 1,499 | With them | 33: 763, 764, and the judge's allowances for floods. Not each was traced |
| 0 to 2,499 | After those | None |
| 0 to 5,999 | With twin locks, late letters and tiny holds | One: 765 |
| 6,000 to 11,999 | | Three: 766, and the judge's fault below, twice |
| 12,000 to 14,499 | After those | None |

The judge changed twice. It allowed a phone 2,500 for any transaction; within three blocks of a full one it now allows twice that block's rate, once a claim's
budget is used up. So a small theft in a flood can pass. And it charged a splice to the wrong phone, if change from that one's close had funded the channel.

## Proof

Each fix of the wallet's in rank 1 was undone alone, in a copy, and seeds ran from 90,000,000 until the first finding. The cheat was then strengthened for those that it had missed.
The relay's own fixes, which are relay-2 2 and rank 3, take the other cheats ([860](860-phones-and-peers-that-sign.md)).

| Undone | Seeds at first | Once strengthened |
| --- | --- | --- |
| wallet-1 1 (400) | Missed in 1,200, with less of it undone | 119 |
| wallet-1 2 (401) | 234 | 283 |
| wallet-1 3 (402) | 4 | 1,114 |
| wallet-1 4 (420) | 120 | 1,009 |
| wallet-2 1 (404), time and fee | 286 | Missed in about 2,000 |
| wallet-2 1, the time alone | | **Missed** in 2,500 |
| wallet-2 2 (405) | 193 | Missed in about 2,000 |
| wallet-2 3 (421 with 562) | Missed in 1,200, but 421 alone fails no test either | 360 |
| wallet-2 4 (420) | 120 | Not finished |
| transactions 3, and 4 (406, 701) | 286 each, by the check of the fee that they share | Not run |
| transactions 5 (407) | **Missed** in 1,200 | Not run |
| relay-2 1 (403) | | 16, as excess fees, with tiny holds in every run in place of one in 100 |
| The check of successes (700) | 25 | Not run |
| 763 | 128 | Not run |

So several of these show once in some thousands of seeds, and each new plot makes the others rarer. A clean run of a few thousand proves little.

**Not tried.** wallet-1 5 takes a colluding tower and a narrow link, and transactions 1 takes cycling. The cheat has none of these. K2 takes 30 days, which no run lasts.

**Seen on the way.** With 407's deadline one block later, `a_payee_has_three_blocks_before_the_end_of_the_window` still passes. Why was not traced.
