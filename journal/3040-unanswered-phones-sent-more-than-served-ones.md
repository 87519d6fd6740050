# Unanswered phones sent more than served ones

**Problem.** [At full size](3000-the-first-full-size-run.md) the machines ran out of packets, and the network never recovered. The rule that it
needs: phones that hear nothing must together send less than phones that are served. **That is not reached yet.**

## What an unanswered phone sent

These are counted from the code, for 15 s. `links::unanswered` checks the new hellos and connections.

| | before | eager | sparing |
| --- | --- | --- | --- |
| Hellos | 34 | 22 | 6 |
| TCP sockets to silent replicas | 6 | 4 | 3, for 0.9 or 3.9 s |
| TCP connections, if two followers refuse; each is about nine packets | About 20 | 9 | 5 |
| Pause before the next dial | 0.1 s | | 5 s, or 8 s if idle |

The largest item was the search for a later directory. Every phone, idle or not, dialled one more tower or relay every 2.6 s, left each dial open, and
began another whenever one timed out.

## Choices

- Dials are eager for 4 s, and then sparing until a connection is steady. A close, an upload's first tries and a claim within 2 minutes of its deadline stay eager.
  Other claims back off to 1/256 of their time, as each try dials three more towers.
- A follower that has a crowd, and no leader or a late chain, answers hellos with `Receipt`. That calls TCP off. Its first version also called the dial's timeout off.
- A search makes eight quick calls and keeps three open. Three quick calls stranded a phone whose relays had nearly all ended. Idle phones wait 1 to 5 minutes.
- A refused eager dial at first lingered for 0.6 s. A restored wallet then never got past its dead relay, so only sparing dials linger.
- Three long round trips between replicas stretch the election's clock for 10 s. A move for CPU needs twice the CPU, and eight times the patience while a replica
  is missing. Leaders return to their places over a minute.

## Measured

`tools/promises/packet_budget.py`: two relays, 7,200 phones awake, and 80 wakes a second. Calm is 10,500 packets and 160 payments a second. All packets share one
queue of 0.2 s, which carries a quarter of that for 20 s, and then the budget. Each row is one run, at a load average of 60 to 120. The last three used a debug build.

| | budget, times calm | offered a second, in the next 65 s | paid a second |
| --- | --- | --- | --- |
| Before | 1.5 | 64,000 to 76,000 | 0 |
| Before | 3 | 49,000 to 109,000 | 0 |
| Sparing dials, and a slower search | 1.5 | 24,000 to 31,000, mostly TCP | 0 |
| And receipts, with dials that never ended | 1.5 | 18,000 to 34,000 | 0 |
| All | 1.5 | 18,000 to 29,000 | 0 |
| All | 2.2 | Falls to 12,000. No loss after 25 s | 161 after a minute |
| All | 3 | 9,000 to 35,000. No loss after 20 s | 35 to 116 |

Without the stretch, leaders mostly lasted 1 to 5 s. With it they lasted 9 to 30 s. Dropping a queue's newest packet told its sender, and ended the lab's own TCP links, so it drops the oldest.

## Open

- **No run cleared its backlog within 70 s.** With no loss left, the relays still paid no more than arrived. It is not traced: the debug build on a full machine may
  explain it, or an admission rate that grows back slowly.
- At 1.5, the phones' TCP to relays is still 2,000 to 4,000 packets a second, and their datagrams to and from towers as many. Each election's news brings a herd,
  whose tokens for the followers reached 3,800 a second.
- Servers' packets have no priority, and a leader does not admit fewer phones when Raft's round trip grows. The chain's lateness was not used for that, as a failover of the chain would then stop payments.
- The wallet does not hear of a receipt, which could spare it the search.
