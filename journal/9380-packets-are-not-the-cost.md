# Packets are not what the mesh costs

**Problem.** Each of 40 relays talks to 99 servers, so few messages share a packet. The guess was that CPU follows the packets. A gateway had gained nothing ([9073](9073-fewer-packets-to-towers.md)).

## The count

6daee090 played the shapes of `tools/measure/shapes.py` once each, on 12 cores and a disk. The figures are for one payment, from each socket's own counters (`ss -ti`) over 10 s.

| TCP segments: with data; bare acknowledgements | `mesh` | `storm` |
| --- | --- | --- |
| Between relays | 6.6; 2.3 | 1.5; 0.4 |
| To towers | 4.8; 4.0 | 1.9; 0.9 |
| From towers | 6.0; 0.6 | 3.1; 0.2 |
| Between towers | 0.6; 0.2 | 0.5; 0.1 |
| Raft | none: one replica | 1.1; 0.2 |
| The chain, with servers and with phones | 1.2; 0.3 | 0.9; 0.2 |
| Phones' datagrams, both ways | 19.3 | 22.3 |

By their periods, `mesh` has 0.4 pings, as many pongs and 0.5 editions among those. Under `strace`, scaled from the busiest relay and one tower, a payment of `mesh` took about 104 system calls:
39 to read and write TCP, 22 of `epoll_wait`, 13 to read a thread's CPU time, and 6 for phones' datagrams.

## The options

| option | verdict |
| --- | --- |
| Fewer bare acknowledgements by a socket option | Linux waits 40 ms for a reply to ride on, and no option makes that longer |
| One link between two machines, which their nodes share | Not built. Reasoned: 132 links that gather for 4 ms would carry a quarter of the storm's packets. But each message takes two more local hops and their wake-ups, and a wake has nine messages in a row, so it grows by about 18 ms |
| **Datagrams for small flights, with TCP as their backstop** | Built, in b0a51f87. It adds no hop and no wait |

There a link's small flights went by UDP, in one `sendmmsg` for all links. An acknowledgement waited up to 200 ms for a flight to ride on, and whatever was overdue went again by TCP.
One task with one timer owned each connection, in place of a tree of futures that set three timers for each read. It passed its tests of loss, reordering, replays and a dead TCP.

| for a payment | TCP | datagrams |
| --- | --- | --- |
| Packets between servers, `mesh` | 25.1 | 18.1 |
| System calls, `mesh` | 104 | 75 |
| Servers' CPU, `mesh`, side by side in memory, µs | 3,775 | 3,703 |
| The same, `calm-mesh`, twice | 4,923; 4,912 | 4,954; 4,947 |
| Of that, towers | 1,444; 1,451 | 1,513; 1,513 |

The waits were equal, and all audits clean.

**Decision.** It is taken out again. A quarter fewer packets and calls moved the CPU by −1.9% and +0.7%, which the method cannot tell from nothing. That does not pay for a second reliable transport under the trunks.
The kernel's network code is 6 to 7% of a relay's and a tower's samples, and fell to 4 and 5. `net` and Tokio stayed at 11 to 14%: their cost is the first touch of each link's state after a sleep, whatever then sends the bytes.
Quiet towers lost, probably by waking for acknowledgements that the kernel had sent by itself.

So the shared link could gain at most the kernel's share, less its own hops, and it was not built. Nor would single owners in `net` gain anything: the connection that had one was no cheaper.
All of this is on loopback. A network card adds a cost for each packet that these runs lack.

**Kept.** The event loop reads a thread's CPU time only once the clock has shown its logic busy, which spares most of those 13 calls and no CPU that shows. The lab's proxies carry datagrams, so a takeover's notice now crosses its sites.
