# One page for an update

**Problem.** Diaries made over half of the towers' messages. In the simulator's storm-like traffic (`--test costs`) a payment has 2.5 updates, and made 5.0 pages, each for four towers.

A trace of the cuts showed two causes.

- A state with holds takes 212 bytes, so a payment and its state filled two pages of 256. That kept single payments alike, at the price of a second signature, message, answer and two rows.
- An outcome was cut at once, and the update that it had begun was cut a round trip later. For a payee the order is the other way round: its state completes milliseconds before its verdict comes.

**Decision.** The usual page has 448 bytes, and holds both. A payment's end and its update share a cut, and whichever comes first waits for at most half a second.
Nothing else waits: not a new payment, a ticket, a cancel, a channel or a transfer, and nothing on a slow link. So a reveal and the first state of a wake still have their pages at once (R8).
What waits for a page is unchanged, as the entry still counts as unwritten. *Delivered* is shown no later, as the hold is gone when the update completes.

| for a payment, all towers | pages |
| --- | --- |
| Before | 20.2 |
| One page for a cut, and ends wait for their updates | 11.1 |
| States wait for their verdicts too, but a wake's first page waits for nothing | 11.6 |
| **As that, but only a wake's first state waits for nothing** | 10.0, beside 10.0 uploads |

On real processes, a form like the second row sent towers 10.6 messages for a payment in the shape `steady`, with [9072](9072-a-grant-goes-out-once.md). 0.8.0 sent 23.

**The gain in CPU is not known.** That form played beside 1bf32d0e three times, and each time the machine was so starved that the script lagged by 4 to 44 s.
All servers' CPU changed by +1.5% (`storm`), +8.8% (`steady` on a congested disk) and −12% (`steady` in memory). Each time the program that lagged more was the dearer.

| option | verdict |
| --- | --- |
| Pages of 384 bytes | A claim with a short memo filled one to the last byte |
| Pages of 512 | A phone would send more bytes than before, and a diary's grant would hold 53 payments in place of 60 |
| No page for a state that only drops holds | A restore needs the exact state to take the holds that remain |
| Pages for only two towers | Their mates then copy them, and check a signature for each |
| The page in its update's upload | Not built. See below |

**The target of 8 messages is missed.** Each update needs a record and a page at four towers, so it costs eight messages. They could be four only if a diary used its channel's group.
It would then move at each splice, and each of the groups that it had used could leave a restore in doubt. The check before a close also rests on two groups that never change.
A tower would still write the same rows.

**Mates.** Each tower read a grown diary's row once to list it for each mate, and once more for each mate's listing: six reads for one write, and 8% of its CPU in `perf`.
It now compares from a small cache. With the fewer pages, a payment's reads fell from 63.6 to 18.7. Unlike the cache of [2960](2960-what-diaries-cost-a-tower.md), no page is filed or served by it, so it cannot hide a row that has gone.
