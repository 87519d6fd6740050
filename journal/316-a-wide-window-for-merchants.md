# A wide window for merchants

The first datagram path kept to 12 kB and left the rest to TCP. Ordinary wakes met their targets, but every slow payment on a clear link was a
merchant's. At full size a merchant gets 90 payments a second and naps for 2 to 8 s, so its backlogs are about 2% of all payments: they are the p99.

One such merchant, on the lab's packet links at 300 ms. The machine's load was 35 to 110, and a backlog's figure rests on one to three wakes.

| ms | plain TCP | 12 kB, then TCP | wide window |
| --- | --- | --- | --- |
| Slowest backlog, no loss | 3,072 | 3,048 and 4,970 | 1,768 |
| Slowest backlog, 3.5% loss | 5,090 | 5,500 | 2,298 |
| p99 while awake, 3.5% loss | 2,827 | 2,961 | 1,425 |

Fifteen merchants with 9 payments a second each, and 5,400 held payments at 3.5%: the median fell from 2,040 to 1,632 ms, and the p99 from 3,684 to 2,513.
With one of them and three wakes, the wide window was the slower: 2,170 against 1,628.

## Causes

- 500 letters are 70 kB down and as much up. Slow start took five more round trips.
- I went back to datagrams only once all that was piped had been acknowledged. For a busy merchant that was never.
- One stall gave up on datagrams for good, and one resend made them small for good. A long session meets both.
- Flights over 4,800 bytes had no copies, and a merchant's are 3 to 7 kB.

## Options

| option | verdict |
| --- | --- |
| A library's congestion control | Not tried. It would start slowly too, and most take 3.5% random loss for congestion. |
| Our own | Not to be written in passing, and it would start slowly too. |
| A large window for all | At 256 kbit/s a backlog and its copies would queue for over 4 s. |
| **A large paced window after a sign of width, with a circuit breaker** | Chosen. A queue, heavy loss or more than 128 kB hands over to TCP. |

The sign is two large packets that arrive close together. The lab's links have no rate unless a script gives one, so they flatter this. A real radio may bunch
packets and look wider than it is, and a wide downlink vouches for the uplink. Either costs one burst, of up to 128 kB and its copies. Neither was measured on a real network.

An unproven address gets about 15 letters in the first round trip. So a wallet that lately had more sends four full hellos, for 12 kB more on that wake.
A larger backlog still takes one round trip more than an ordinary wake.
