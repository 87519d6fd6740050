# Two top-up policies

A top-up costs a transaction and holds the payee up for two or three blocks. Room beyond need costs capital.

| policy | new room | code |
| --- | --- | --- |
| Doubling | What waits, as much again, and twice what was drawn; less when the relay is short | Kept |
| Exact | What waits | Commit d90d6e0 |

The traffic was `scenario one-way` (seeds 0 and 2) and `one-way-no-room` (seed 1). All six runs overlapped on one
shared machine, at a load of about 90 on 32 cores. Each delivered every payment, with none rejected or missed, no
force-close and a clean audit. The waits are mostly blocks, so the load matters little.

| seed | policy | wake to paid, s: p50 | p99 | longest | for 1,000 payments: capital, millions | transactions |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | Doubling | 1.2 | 5.3 | 8.6 | 28.4 | 154 |
| 0 | Exact | 4.2 | 9.1 | 12.1 | 26.8 | 177 |
| 2 | Doubling | 0.7 | 5.2 | 8.1 | 29.8 | 147 |
| 2 | Exact | 4.1 | 8.9 | 11.9 | 27.5 | 174 |
| 1 | Doubling | 3.9 | 5.0 | 8.9 | 28.1 | 204 |
| 1 | Exact | 4.9 | 8.8 | 10.8 | 26.0 | 218 |

Exact saves 6 to 8% of the capital. It needs 7 to 19% more transactions, and its p99 is two splices long instead of one.
Wake-to-paid is the number that counts, so doubling stays. The runs last 80 s, so most phones are topped up once
under either policy. A longer run should favour doubling more; none was made.

## What went wrong on the way

- The first doubling gave up to a sixteenth of the funds as extra, short or not. It needed 31.4 million on seed 0.
- With no extra while short, a merchant went unpaid for 70 s. More letters came during each splice than it gave room
  for, so the next splice began before the first lock had arrived. Exact top-ups would always do that. Now new room
  is used first. Both policies above have this fix.
