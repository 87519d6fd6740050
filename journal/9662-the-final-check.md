# The final check of 0.9.0

The program was a release build of 19fbe40c, unless a section says otherwise. No later commit changes code.

## Seeds

| run | from | fail |
| --- | --- | --- |
| Faults, groups of four | 365000000000 | 4 of 10,000 |
| Faults, groups of three | 364000000000 | 0 of 7,000 |
| Faults, with notes | 565000000000 | 4 of 2,000 |
| Faults, long margins | 367000000000 | 0 of 1,000 |
| Slow links | 1365000000000 | 157 of 1,000, all on promise 3 |
| A cheating relay; phone; peer | 365000100000 | 0; 1; 3 of 1,000 |

- **365000007144.** After a reorg of 63 blocks, a trader accepted a ticket that was past its cutoff, was told that she had missed it, and accepted it again. Her phone forgets a missed ticket, and probably reckoned an old height.
  No coins were lost, but she could have given goods. It has no scripted test and no fix.
- **565000000412.** A relay passed a preimage on, and lost its power 5 ms later. The payee then published an old state. It shows the payment as *elsewhere*, and by the sums its relay keeps the 24,523. The payee is the cheat here, and the checker has no rule for that.
- **365000000974, 365000004824, 365000008216, 565000000568, 565000000621 and 565000001925** close a trunk whose lock is about to expire, each after a relay's restart. That looks like R24's wait for witnesses.
  In 365000008216 only two of three replicas were seen to restart, so that one is in doubt.
- **365000100953 (phone), and 365000100194, 365000100592 and 365000100787 (peer)** cost a relay money on a ledger that forgets. They were not traced. Those that were, in [9010](9010-twelve-seeds-traced.md), were the cheat's cycling.

## The promises, on real processes

22 parts of `tools/promises` ran once, beside the seeds. No money was lost, no payment had two outcomes, and all 65 planted lies were found.
In the two overloaded parts, thousands of payees and payers waited over 30 s, and eight refunds came late. Elsewhere two payees waited while a channel closed, and a restore forgot one accepted note. The manual lists those.

## Beside the baseline

592f786 and f5f0613c took turns on a 32-core machine, with the baseline's `generate --seed 94231 --phones 10000 --relays 4 --towers 8 --rate 400 --seconds 60 --rtt-ms 300`. Every audit was clean.

| ms | 0.9.0 | the baseline |
| --- | --- | --- |
| Wake to paid, p50 | 1,360; 1,364; 1,346 | 1,588; 1,576; 1,580 |
| Wake to paid, p99 | 1,718; 1,705; 1,691 | 1,873; 1,618; 1,642 |
| Pay to saved, p50 | 628; 627; 626 | 980; 961; 966 |
| Pay to saved, p99 | 1,356; 1,355; 1,352 | 1,602; 1,581; 1,585 |
| Servers' CPU for a payment | 3.45; 3.27; 3.13 | 7.53; 6.29; 6.57 |

**The p99 of being paid shows no gain on this calm network.** The baseline waited longer for the host's CPUs in each run, which may overstate the CPU's gain. The relays' memory rose from 800 to 1,390 MB, and the towers' from 240 to 670.

## Beside 0.8.0

`docs/figures.md` has a5e97e6b's three runs of `squeezed`. Their p99s were 2,016 to 2,121 ms. On seed 93517, 004b0360 had had 1,968, 1,948 and 2,019, against 0.8.0's 3,793, 3,852 and 3,760.
So the changes against jams gained nothing there. The seeds differ, so whether they cost 100 ms is not known.

## Days by the manual

A tester who had built none of it, a model, did a trader's, a firm's and a support desk's day on ab270e15 with passes on, from the manual alone. All three passed.
It found a batch that one changed number kept from being resent, a `close` that announced a wait which did not come, and seven unclear sentences. Those are mended.
It found the code for a release, a verdict and a restore in under a minute.
