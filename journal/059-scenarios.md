# Scenarios, and their first results

## Problem

The audit says that no promise broke. It does not say that a breach took 12 blocks or a failover 2 s, nor that
the fault hit what it was meant to hit.

## Choices

- **A script and a judge.** The figures come from the history, the chain and the logs, so a scenario needs no
  hook in a node, and its script can be played by `run` alone.
- **Probes, not percentiles.** A failover touches few payments. Dedicated phones begin one every 100 ms around the
  fault, and the longest wait counts.
- **Checks on the scenario itself:** revoked states with a claim lock, claims caught by an outage, payments on each
  side of the cutoff. The thief used to rank states by balance alone, which a claim lock lowers, so it would never
  have published one of these. It now counts claim locks, which time out to it.
- **A missed target has its own exit code,** since times depend on the machine and promises do not.
- The first figure for a breach was the slowest penalty. Through the mempool that is 0 or 1 blocks, as each penalty
  follows its own commitment. The target now counts from the first breach.

## Results

Release builds, seed 0, on 32 cores that were shared with other work: `load` is the load average at the end.
One run each, unless more are listed. Audits were clean, except where it says so.

| scenario | result | load |
| --- | --- | --- |
| `breach` | 10 blocks; 6,666 states with a claim lock; no slot wasted or empty | 24 |
| `breach-all` | Run 1 ended on a full disk. Run 2: **the relay never served again** (60). After the fix, 26 blocks. | 54 |
| `breach-awake` | 11 blocks, before wallets could reopen. On that starved machine only 332 states got a claim lock. | 88 |
| `breach-spread` | Each within 1 block of its commitment | 39 |
| `breach-two-dead` | 11 blocks | 39 |
| `breach-towers-late` | 69 blocks, 60 of them with no tower | 50 |
| `breach-flood` | 44 blocks: towers do not bid in the first 32 | 55 |
| `breach-reorg` | Each in its commitment's new block | 36 |
| `cheats` | 3 blocks. The followers were already on watch, as the set-up stops the chain. | 53 |
| `leader-killed` | Longest wait 0.82 s | 32 |
| `leader-cut-off` | 1.55 s | 45 |
| `leader-paused` | **6.5 s**; after the fix 1.62 s, but **6.3 s** for an idle merchant (61) | 56, 35 |
| `disks` | Run 1 met a full disk: all 12 replicas stopped, most of them several times, waits reached 17 s, and the audit was clean. Run 2: 0.87 s. | 48, 58 |
| `amnesiac` | Nothing saved in the 12 s; paid 0.68 s after the third replica's start | 46 |
| `full-load` | No election and no miss, but only 2,473 payments a second and a p99 of 6 s, with the phones starved | 73 |
| `restart` | 2.2 s; 1.75 s after the leader's death; 1,141 MB for three replicas | 73 |
| `outage` | 168 claims caught, nothing closed; p99 elsewhere 339 → 365 ms; locking 138 ms; served 0.67 s after the start | 26 |
| `outage-past-expiry` | 175 caught; 39 payees in mid-claim and the 3 trunks closed, nothing else; p99 1,199 → 1,275 ms; locking 725 ms; all trunks paid 2.5 s after the start | 65 |
| `storm`, `overload` | See 62. | |
| `till` | 7.0 s; bystanders' p99 368 → 474 ms | 46 |
| `slow-till` | 16.7 s; 326 → 337 ms | 38 |
| `payroll` | 1.7 s; 425 → 400 ms | 40 |

Of the 1.75 s after a full-sized relay's leader dies, 1.35 s is the new leader reading its 650,000 records. A leader
that hangs takes about 0.7 s longer to replace, so at that size it would miss the 2 s. That was not run.

## With splices, and wallets that reopen

| scenario | result | load |
| --- | --- | --- |
| `breach-awake`, one relay | 10 blocks, no slot wasted | 61 |
| `breach-awake`, with a second relay to move to | 10 blocks, no slot wasted. The visits before the breach were slow (p50 2.7 s; see 62), so only 2,945 states had a claim lock, and 6,299 payments were rejected. | 25 |
| `outage-past-expiry` | **No verdict.** The drain was nearly idle and had not moved the chain on after about three minutes, when the run was stopped. The cause is not known. | 25–35 |

The other scenarios have not been run on that code.

## On the code with all of the channel's life

At 790fbc7, one run each, all with clean audits: `breach`, the three `leader` scenarios, `storm` and
`till`. Their results are in `docs/figures.md`. `outage-past-expiry` ran some 20 commits earlier and finished,
at 0.3 of its size and in full, so its hang did not recur and stays unexplained.
