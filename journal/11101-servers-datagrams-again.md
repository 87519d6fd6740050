# Servers' datagrams again

[9380](9380-packets-are-not-the-cost.md) built datagrams for small flights between servers, and took them out as they gained no CPU. It measured on loopback, where a packet is nearly free.
At full size the machines' network took a third of their time, and its limit on packets started the jam. So they are back, as they were, with one change: a flight may have ten datagrams, where it had four.

The counts are made as in [11100](11100-unhurried-messages-ride.md). Both columns have its rides. Every audit was clean.

| packets for a payment; wake to paid p99 in ms | TCP | datagrams |
| --- | --- | --- |
| No fault | 19.0; 1,242 | **13.6**; 1,246 |
| 2% of servers' packets are lost | 19.2; 1,450 | 15.3; 1,457 |
| An MTU of 1,500, with flights of four | 28.6; 1,127 | 22.7; 1,115 |
| The same with flights of ten, in another run | | 20.7; 1,352 |
| Servers' UDP is blocked in mid-run | | 17.9; 1,460 |
| Their datagrams of over 1,400 bytes vanish from mid-run on | | 17.5; 1,310 |

In the last two a link falls back to TCP once, which holds it up for about a quarter of a second. The servers take about 2% more CPU on loopback, most of it at towers.

**Beside 0.9.0.** A network of 0.9.0 with 30 payments a second was restarted into the new program: half of the towers, then each replica, then the other towers.
No payment was rejected or missed, and the longest wake took 1.7 s. 0.9.0 drops a probe unread, so such a link stays on TCP.

## In a jam

TCP gives way when a link drops packets, and datagrams by themselves do not. But the first loss closes a shortcut, and it opens at most every 2 s, so in a jam the links are mostly TCP again.
`tools/jam` ran on a machine that was shared with builds. Only one binary's runs can be compared closely, as the builds differed by 10% in CPU.

| code | the longest wait of each run, s | phones' datagrams to towers a second, at the worst |
| --- | --- | --- |
| 436afd25, seeds 7 and 8 | 26.5; 19.2 | 4,773; 170 |
| Short waits for rides and TCP, seed 8 | 20.0 | 248 |
| Rides alone | 16.9 | 96 |
| Datagrams with short waits. The phones lagged, so there was no verdict | 16.7 | 58 |
| **Both, with a fixed wait of 250 ms,** seeds 7 (no verdict), 8 and 8 | **32.2; 24.9; 28.3** | 7,214; 2,644; 4,194 |
| Both, on later code with the mends of the chain and of elections; seed 7, and seed 8 with `--limit 10800` | 17.7; 16.3 | 521; 403 |
| The same with a wait that shrinks while towers are late | 17.1; 14.3 | 994; 87 |

So on the first code each change was harmless alone, and both together were worse in three runs of three. The likely cause is that fewer flights show a lost datagram later, and that this and the ride together outlast a phone's patience. That was not traced.
The shrinking wait was built for it. On the later code the jam is shallower, and the gain of that rule is within the noise. It is kept as it costs no packets in calm.
**Its run with `--limit 10800` failed the audit,** as two payers were not told in time. The record was not kept, so the cause is unknown. 436afd25 showed that kind of violation at full size ([11000](11000-the-first-fixes-at-full-size.md)).

With `--real-links` both 436afd25 and the new program fail alike, with 13,608 and 12,796 payments late. Phones send most of those packets.

Raft's links stay on TCP. A fifth of their packets are bare acknowledgements, which at full rate is about 0.2 for a payment.
