# An independent check of withdrawals, fees and the line

These held on real processes, from data of 0.6.2 with payments and closes in flight: killed `fee` and `withdraw` commands, an id
repeated with other terms, a replaced authority, an empty disk, three old disks and an abandoned relay. The payee's address got each
withdrawal once, every payment cost its quote, and the books reconciled each time. Two things did not hold.

**A replaced order was paid beside its replacement.** A reorg of one block undid the first order's coin, so `--replace` named another.
The coin returned, and the chain paid 700 and 600.

| option | why not |
| --- | --- |
| Always keep the coin | If it never returns, the relay can never withdraw again |
| Name only final coins | A reorg of two blocks does the same |

So a replacement keeps the coin for 100 blocks after the order, which is when a channel counts as void too.

**`ComeBack` ended `sync` and `pay`.** A trial build had a lobby of two, and was told for 30 s that it was overloaded. Four of six phones
gave up after 5 to 15 s with "no answer", though `--wait` was 25 or 70 s. The relay's hang-up had counted as an outage. Now all six
wait, and the two with time left are served. No money or channel was lost in either run.

Of 900 new seeds, two failed. In 261001095 (`--cheat phone`) a relay loses money to a flood and cycling, on a ledger that forgets, which
is known. In 261000392 (`--margins long`) a payee that is restored twice has its money, and shows it as pending. That is not fixed.
