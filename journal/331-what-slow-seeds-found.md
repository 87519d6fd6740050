# What the slow seeds found

| found | cause | fix |
| --- | --- | --- |
| 10 of 500 seeds closed, by either side | A claim record that had gone directly never went through the relay. That is a dial, an answer and a reveal in place of one flight. | The relay gets a copy, once in a session. Nothing waits for it, and it is the gated reveal that the relay gets anyway. |
| A close on an awake payee, with small rooms | A draft came two blocks before its deadline, which is under two round trips. | The relay allows for the round trip, up to 5 blocks. Such a payment is past its cutoff, and is refunded. |
| 31 s for a payment, in a scripted run | A deposit's splice went first. | On a slow link it waits for the letters, for 30 s at most. No seed changed by it. |
| A correction of 81 in a history, on a fast link | The outcome came before the relay's revocation. The payment was then neither in the complete state nor undecided, so it counted as spendable. A breach made that last. | It is deducted. |

After the first fix those 500 seeds had no finding, under the restored rule of [329](329-the-stall-rule-comes-back.md). Nor had 500 fresh ones.

With small rooms and life events, which the slow seeds leave out, 22 of 300 still miss the 30 s, and have no other finding:

| seeds | what waited | |
| --- | --- | --- |
| 12 | Only payments that were not yet saved. Four such payments that I traced were paid within 11 s of being saved. | Not promised |
| 3 | A payee with two splices | A stated limit |
| 7 | A payee with one splice. In the three that I traced, an unfinished update came before the top-up. | Now stated |

Not mended: after a direct upload the route stays direct, so at a splice the relay does not draft ahead, which costs a round trip.
A withdrawal's splice still goes before the letters.
