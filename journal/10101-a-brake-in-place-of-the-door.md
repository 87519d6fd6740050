# A brake in place of the door

**The problem** is [the jam](10100-the-jam-on-one-machine.md). A phone that is let in and not served sends far more than one that waits. **The rule: a relay lets in only what it can serve now, and waiting is silent and in order.**

## What was built

The relay's logic times its own commits, and hears from its driver how late the chain is. While either is late the line stops, but for two starts a second, and it then goes on by steps ([protocol](../docs/reference/protocol.md#the-brake)).
All of that is in `parts/pace`, so the simulator runs it. The simulator still limits no host's packets.

It replaces two gates. **The door** in `net` is gone, with the detector that fed it and the hello's two bits of urgency. So is **the pace at which phones returned once their towers were back.**
With that pace left in, seed 7301 missed 736 payments: a thousand phones that had been set aside came back at 15 to 50 a second, while newcomers passed them. They now all return at once, and the brake paces them.

Five smaller changes go with it. [10102](10102-what-waiting-costs.md) has those of links and phones.

- **Leaders stay.** In a jam they bear a slow chain for a minute, and do not go home. With a replica missing they bear a silent chain for 6 s. Once the chain has been late for 6 s, the election's clock runs eight times slower: when the chain came back in `packet_budget.py`, the burst silenced Raft for a second, a leader fell in two runs of three, and its 5,000 phones' dials kept the network full for 15 s.
- **A pair's leader bears its partner's silence for 30 s,** but only once the third is marked as away. A first design bore it for 60 s in any case. But a braked leader answers `Busy` at once, so one that had been replaced would have won its phones' dials for that minute.
- **A payer with an outcome has business.** Its hello counted as idle, and got one start in four. A new leader also summons it.
- **A broken session keeps its place,** once, or it could take all the starts.
- **A leader that is elected in a late network begins braked.** Otherwise a thousand phones were in before its first commit could be late.

## Telling a queue from a way, a disk or jitter

A brake that comes on needlessly is a new outage, and one that excuses too much is no brake. Four designs excused too much.

| tried | what happened |
| --- | --- |
| What is late while the line is stopped slowly becomes usual | A standing queue of 400 ms was learnt in 7 s. After the chain's outage the network then ran at 10% loss, and paid 180 a second where it can pay 450 |
| The same, unless no commit has been quick for 3 s | The jitter grew as fast as the queue. The network ran into loss, phones turned to their towers, and it fell to 100,000 packets a second |
| A new leader takes its first commits for the way | It was elected in a queue, and never saw a quick one |
| Disks as the replicas report them | A quick write that spans a tick counted as 50 ms, which hid the first 100 ms of every queue |

Now jitter is learnt only from spells of under eight commits that end in a quick one. The way is the least commit of 30 to 60 s, or the furthest replica's least round trip. It is learnt sooner if four commits in a row are alike after a stop of 4 s.

**A slow chain alone stops nothing until it has been silent for 2 s,** as anyone can load its port. With a limit of 0.7 s, relays that had no replica on the slow host stopped too, and 40 to 100 payments a second were made during the trigger. Now 140 to 270 are.
A stranger who stalls the chain for 2 s does stop the line, but has stopped towers a second later anyway. One who only slows it can make a new leader begin at 100 starts a second, and slow an election after a hang.

The longest wait in line, in a model with 200 callers a second (`brake_tests.rs`): none with disks of 1 s, single lost packets, commits that jitter by 150 ms, or a chain that is up to 1.9 s late.
When commits suddenly take 150 to 1,400 ms for good, or jitter by 600 ms, it is under 15 s once. The worst that lasts is 5 s now and then, with commits of 300 to 600 ms.

## Measured

Each figure is one run, on a machine whose other cores were busy. The new builds had no LTO, and 0.9.0 had. All but the last two rows ran before the way's period went from 8 s to 30.

| the rig | missed | longest, s |
| --- | --- | --- |
| 0.9.0, seed 1 | 8,526 | over 75 |
| The brake alone, seed 7301 | 675, and 155 payers untold | 77 |
| All but the receipts and the later resends | 117, and 13 untold | 38 |
| All but the phones' changes | 94 | 45 |
| All but the leaders' changes | 2 | 30.5 |
| All, on seeds 7301, 11, 12 and 21, as the builds went | **0,** with clean audits | 18; 18; 23; 19 |
| Two slow hosts, seed 23 | 0 | 21 |
| `--limit 10800`, seed 25 | 33, and 2 untold | 35 |
| The same with the longer period | 0 | 28.8 |
| `--no-loss`, seed 26 | 0 | 6 |

In the run that missed 33, a leader took 800 ms for its way after 13 s of jam, and went on into a full network. The changes for payers and for verdicts were not left out alone on the rig.

| `packet_budget.py`: the backlog after the relief, s | 0.9.0 | now |
| --- | --- | --- |
| The squeeze, which passes under 55 | 51 | 53. The five runs before the last change to receipts had 54, 57, 56, 55 and 50 |
| The chain's outage | It failed, on another machine | 28 and 30, which pass |

**So the squeeze passes with no margin.** Both leaders fall in it, as they did on 0.9.0, and nobody is served for 20 s after the relief, while 10,000 phones' dials hold the elections up. `--trouble towers` was not run.

**The part `overload` of `tools/promises` is worse, and the cause is not shown.** 0.9.0 missed 1,993 and 2,183, and the new builds 5,400 to 8,100. But so did a build with the brake off (6,701), one with all these changes off (5,423), and one that still had the door (7,733).
The servers' one core was never idle. All of those lacked LTO and took 6 to 13% more CPU, so the build is the likely cause. A pair with the same profile must settle it. `overloaded-site` had 2,353 against 2,090.

## What is left

- **One slow host still delays other hosts' phones** if it has a replica of the chain while a site is lost. With `--slow-s 60`, 6,242 payments missed their 30 s. For 30 s the network paid 130 to 200 a second, and it then jammed, probably as the lasting queue had become the way. The backlog was gone 40 s after the host had recovered.
- The line, the rate, the intake, the turns of stranded phones and early hellos are still gates of their own. The turns still grow with no cap while the relay's own commits are quick.
- A change of the directory still reloads a leader whatever the load.

**Tests.** `flows/brakes.rs`, `parts/pace/brake_tests.rs`, `links/crowded.rs`, and `in_a_jam_…`, `in_a_lasting_jam_…` and `a_leader_that_may_have_been_replaced_…` of the replicas.
The door's own tests and the detector's went with them. Of those, `a_caller_that_was_turned_away_goes_before_newcomers` and `jitter_that_begins_with_a_jam` were expected to fail. `while_the_chain_is_silent_payees_wait_in_order_and_dial_nobody` and a new test of the second's name guard those promises.
