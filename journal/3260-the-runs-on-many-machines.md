# The release's runs on many machines

## 100 relays against 40

**The question.** Do 100 relays carry 12,000 payments a second with none missed, a p99 within a tenth of that at 40 relays, and CPU within a quarter?

One machine cannot answer it. At a fiftieth of the rate the 100 relays and 150 towers already fill eight cores, and the full rate needs 60 to 90 cores of servers by the
[last full-size run](3000-the-first-full-size-run.md). That run's machines lost up to 39% to other tenants and 1.3 cores each to their tunnels, and a starved run would measure only that.
So each five relays get a server of 8 cores: 20 servers against 8, with 10 and 4 machines of phones.

**None was missed and the CPU is within its quarter, but the p99 is 30% longer.** Commit 836d9e8a, `scenario many-relays --relays N --seed 5821`, in one site, on links of frames, once each.
Both audits were clean, and no channel closed.

| | 40 relays | 100 relays |
| --- | --- | --- |
| Payments | 780,597 | 1,949,463 |
| Delivered a second, of 4,800 and 12,000 offered | 4,402 | 10,926 |
| Wake to paid p50; p99; p99.9; longest, ms | 1,434; 2,055; 2,524; 2,827 | 1,555; 2,667; 4,596; 7,211 |
| Pay to saved p99, ms | 1,367 | 1,576 |
| Cores of relays; of towers | 14.4; 3.8 | 39.9; 10.5 |
| Server CPU for a payment, ms | 4.2 | 4.65 |
| Largest replica; the chain, MB | 132; 1,248 | 143; 2,721 |
| Phones' lag p99, ms | 7 | 25 |
| The most that a server lost to other tenants | 17% | 36% |

Two of the 20 servers lost over a third of their time, so this pair of runs cannot tell how much of the longer tail is the mesh's.
The commit is from before [a wake's batch waited for its locks](3180-a-storm-split-its-own-wakes.md). Openings stood still for a minute at 100 relays, while the logs show trunks being funded.

## The headline, on the release's code

**The question.** What are the two full-size rows on the final code: 12 servers in three sites with one site lost, and 6 servers in one site with one lost?
Since the last full-size run a wake is no longer split into several batches, which halved the p99 of 12 relays on one machine, and leaders let phones in slowly when the network jams.
Only the full size shows whether either holds there, and the second row has never been run. Each row needs the servers that it names, 12 machines of phones and one for the audit.
