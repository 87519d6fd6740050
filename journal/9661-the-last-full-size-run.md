# The last full-size run of 0.9.0

**The question.** [The third run](9660-the-takeover-and-the-brake-at-full-size.md) fell where one machine led seven relays. Since then leaders go home sooner, a lost site leaves five on each machine,
a leader sits out its partner's silence, and waiting phones dial less. None of that has met a real machine's limit on packets, which one machine cannot give to twelve hosts.
Does the network now stand, with a clean audit, and what are the release's figures? It takes the machines of [the first run](9460-where-the-time-goes-at-full-size.md), which the target names.

## The run: it falls again

The program was ab270e15, built by `tools/build-for-servers.sh`. The script was the earlier runs' with a fresh seed, 93002. It began a minute after the set-up, so that leaders could go home, and all but three had.
At 71 s the site of the chain's leader was cut off and killed, and at 193 s it came back. The set-up took 725 s, and the run 108 core-hours.

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; door, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,806 | 1,321; 3,612 | 714; 1,705 | 130; 189; 77; 0 | 13; 6; 20; 8; 3; 51 | 11.1; 2.7; 4.0 |
| 40 to 66, storm | 7,689 | 1,504; 3,827 | 747; 2,101 | 177; 302; 89; 0 | 24; 9; 19; 10; 3; 35 | 19.8; 3.6; 7.2 |
| 66 to 78, the site is lost | 7,533 | 2,249; 15,991 | 815; 8,021 | 260; 575; 321; 23 | 35; 13; 21; 6; 4; 22 | |
| 78 to 86 | 7,465 | 2,499; 19,837 | 890; 9,593 | 290; 711; 569; 147 | 39; 12; 21; 5; 2; 21 | 21.4; 3.4; 7.5 |
| 86 to 100 | 3,822 | 12,906; 153,279 | 2,058; 149,150 | 583; 1,271; 450; 184 | 33; 11; 17; 14; 2; 23 | 16.2; 2.1; 9.4 |
| 100 to 190 | 1,044 | 72,019; 135,226 | 13,779; 129,378 | 480; 3,127; 616; 864 | 31; 10; 22; 4; 2; 31 | 8.8; 1.8; 15.4 |

The rows count only waits that had ended by 250 s. Over the whole run, wake to paid had a median of 1,484 ms, **a p99 of 165 s,** and a longest wait of 243 s. Pay to saved had 747 ms and 153 s.
**The audit failed on waits alone:** 420,762 of 6,968,590 payments missed their 30 s. 91 channels closed, and 842 payments were rejected. No money was lost. Payments resumed by themselves at about 230 s, after the site's return.

## How it fell

| at | |
| --- | --- |
| 62 to 67 s | Two machines lost half their time to other tenants, and two leaders left them |
| 72 s | The eight machines that were left led from three to seven relays each. The even placement did not give five. Two moves account for part of that, and the rest was not traced |
| 72 to 86 s | The two with seven passed about 40,000 packets a second, **and stood** |
| 86 to 98 s | The same two machines as before lost half their time again. One had five leaders, five towers and the chain's leader. Each of its towers was one of the three that its group had left |
| 98 s | The chain's two replicas lost their link, and the chain made 26 blocks where 61 were due from the site's loss to its return |
| 98 to 190 s | That machine had its cores back, but stayed at about 60,000 packets a second. Its leaders were idle, and its towers took twice their CPU. Over the run it took 513,000 TCP connections, and sent 1.65 million segments again |
| Meanwhile | 52 leaders handed over because the chain did not answer them, or was slow to. Some went to that machine, where it did answer |

So phones' direct dials to towers most likely held it down. That is inferred from the towers' CPU and from [the simulator's counts](9502-dialling-a-silent-tower.md), as no packets were captured.

In calm, the whole slowest 1% went to the busiest merchant, whose relay's lead went home at 17 s.

## Is it worse than 0.8.0?

That is not known. 0.8.0's one run stood, with a p99 of 11 s, and so did this release's first. The other three fell. No two had the same machines, and 0.8.0 had no busy merchants.
The second and the last had worse machines than the first. The third had about as good ones, but seven leaders on one, where the first had six. A shorter beat and a door that lets more in may also leave less slack. Only pairs on the same machines can tell.

## What stands in the way

- **A lost site leaves no spare tower.** Every group with two towers in a surviving site then needs all three that are left for a claim, and the others cannot take one at all. One slow machine stops several groups at once.
- **A silent tower draws dials.** R19 sends each owed record straight to the towers, and one machine cannot turn away the phones of several groups. Resting between dials [weakened that guard](9502-dialling-a-silent-tower.md), and gained little.
- **Phones and Raft share a machine's packets.** Nothing in the product can put a replica's link first. The chain on machines of its own, as `remote plan --chain` allows, would have kept this jam to a few groups. That was not tried.
- **No test on one machine shows this fall.** `packet_budget.py` limits the whole network, and not one host. The next step is a limit for each host there, so that a mend can be tried in minutes.
