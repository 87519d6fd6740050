# Dialling a silent tower

The run at full size on ab270e15 fell. With a site lost, one machine lost half its CPU for 12 s, and then stayed over its limit of packets for two minutes, with 2,800 TCP connections a second. The chain stalled with it.

Each direct try dialled every tower of its group that had no link, so just the dead and the silent ones. [9500](9500-what-a-waiting-phone-costs.md) had missed two such cases: a claim, which needs three towers of four,
and a question to a group of which two towers are linked but lack the chain. **The second includes idle phones.**

While two towers of the group have links, such dials now rest, for up to 1 to 2 minutes. The tries keep their pace and their order of groups, over the links that stand and with a copy through the relay.

One phone's dials in the simulator, on one seed. Each of six groups has a dead tower and a silent one.

| phone | chain | first minute | minutes 2 and 3 | minutes 4 to 10 |
| --- | --- | --- | --- | --- |
| In mid-claim | runs | 30 → 24 | 20 → **2** | 68 → **8** |
| | stalled | 42 → 42 | 30 → 14 | 100 → **16** |
| A payer that saves, or idle | runs | 0 | 0 | 0 |
| | stalled | 16 → 16 | 16 → 16 | 40 → 10 |

- A claim's pauses are at most a 256th of its time left, which is 7 s on a real network's margins. So the rests have a bound of their own, a sixteenth. With no height they keep the old one.
- Resting for a wholly silent group too failed `cheats/silences.rs`: after an outage, a lying relay kept a claim from all towers for over 70 s. Such a group is dialled as before.
- The price: if a claim's third tower comes back and the relay then passes nothing on, the record reaches that tower up to two minutes later. The two that are linked get each try.
- TCP was left alone. After four failures it is eager only near a deadline.

**The first minutes are hardly cheaper, and those are when the run fell.** A group's first call never waits, lest a lying relay and a few dead groups keep a record from the rest, and a full-size network has 15 groups to go through.
This was not played at full size.

**It was not kept.** f5f0613c has it, and the tests that held these counts. A phone is online for minutes, so two minutes more before a claim reaches its third tower is a real gain for a relay with one colluding tower.
That is too high a price for a saving that comes after the fall.
