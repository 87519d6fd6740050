# A manual by its readers

**Problem.** `docs/` was 46 pages in one folder, and had 86,500 words with the README, by `wc -w`. The bound was 70,000. `figures.md` logged seeds of four releases, the changelog listed each fix, and *witness*, *ticket* and *mark* had several meanings each.

| Option | Verdict |
| --- | --- |
| Tighten every sentence | No. The sentences were already too compressed |
| Drop the reference of the wire | No. A second client is written from it, and tests read it |
| **Cut repeats, old runs, and constants that only restate the code** | Chosen. The rules R1 to R32 and the wire's schemas keep their text |

The pages are now in five folders by reader. Those that say how far to trust the product stay at the top. Nothing had checked links, so `tools/docs/links.py` now does, for pages that the code names too.
The old text is at 52e9eb8c.

## Words

| Word | Now means only | Its other meanings are now |
| --- | --- | --- |
| Witness | A server that can show that a relay's disks are old | A *second copy* of a claim record; an input's *stack* |
| Ticket | A relay's promise to a trader | A *permit* at the towers |
| Mark | The value in a phone's keystore | An *entry* in the replicas' log; plain bytes in the wire's reference |

Names in the code, on the wire and in configs are unchanged, and the glossary points to them.

## Moved

| What | From | To |
| --- | --- | --- |
| The five promises' text | The README | `promises.md` |
| Draining payments before an upgrade from 0.6.2, calling that upgrade off, and the old receipts' files | `operating.md`, `monitoring.md` | The changelog's 0.7.0 |
| Encrypting a wallet of 0.1.0 | `wallet.md` | The changelog's 0.2.0 |
| Further limits | `threat-model.md`, `transactions.md`, `fuzzing.md`, `promises.md` | `limits.md` and `known-issues.md`, merged with their duplicates |
| A moved wallet whose last relay is down, and notes past a pass's limit | Known issues | Limits, as neither has a fix |
| A received payment that a restore hands back | Limits | Known issues, as it could be fixed |
| Exit codes, JSON kinds and the Rust example | Seven guides | `programs.md` |
| Running a registrar, and passes; the registrar's bytes | `numbers.md`, `passes.md` | `registrar.md`; `wire.md` |
| The time to collect; its bound; the reminders | `collecting.md` | `stall.md`; `liquidity.md`; `features.md` |
| `allow-orders` | `diary.md` | `wallet.md` |
| A node's threads | `links.md` | `architecture.md` |
| LDK's ratios, since measured again; a relay's capital | `figures.md`; `liquidity.md` | `comparison.md`; `figures.md` |

## Cut

**Rules.** None of R1 to R32 went. These details of tuning did, and stand beside their code:

- A relay's funds: the formulas for a top-up's extra, for room ahead of need, for a new trunk's size and cap, for retiring trunks, for a peer's share of letters, for when a relay counts as short, and for splitting coins. Also which of its peers' notes a withdrawal counts.
- Towers: growth in a reserve's second half, when grants are sent again and which are kept for splices, the salvage's 1,024 channels, and how questions to the chain are shared.
- The diary: when pages are cut, the short page, the pauses between calls, and the repeats of deliveries. The beat's 14 and 28 ms, the 1.8 s for a late lock, a long hello's spare copies, and the pace of recovering from a jam went too.
- Lists that a program prints: the calls' names in Rust, the bindings and HTTP, `ChainClient`'s calls, each scenario's targets, a replica's errors, and some metrics and keys of a run's report.

**Limits.** No loss was dropped. Entries with one cause were merged, some name fewer tests, and what was tried is now a link to this journal. The limits of 0.7.0's own programs went, as they can no longer connect.

**Formats.** No version or layout went. `formats.md` no longer lists which indexes a new leader builds for older data, or what each archive holds.

**Upgrade steps.** Those that an upgrade straight to 0.9.0 makes needless went: turning on `tickets`, `notes`, `waivers`, `returns` and `witnesses`, the rolling upgrade from 0.7.0, servers before wallets, and `VACUUM INTO` for an office.
So did the older releases' lists of features and fixes, and changes of behaviour that ask nothing of an upgrader.

**Figures.** Runs of 0.2.0 to 0.7.0 went, but for the few that nothing has replaced. Each of those names its release.

## What was wrong

- The promises said that two honest towers are enough. In a group of five with two down, one colluder can rob a payee.
- `links.md` gave the protocol's version as 7, `towers.md` said that a tower reads its directory once, and Contributing named two functions that are gone.
- The example of giving a pass failed, as a new wallet's default balance was over the tier's limit.
