# A clean link needs no copies

A wake that collects one payment took 20 kB of IP packets, and the aim was 10.

## Where they went

The messages are a quarter of it. These are the simulator's, from the test `costs`, with no framing.

| wake | bytes | the largest parts |
| --- | --- | --- |
| Collects one | 5,378 | Uploads to towers 2,635, diary pages 1,172, channel steps 686 |
| Pays one | 2,259 | |
| Collects four and pays four | 11,500 | |

The rest was the transport's: a hello padded to 800 bytes and sent several times to three addresses, and a copy of every flight. Halving every message would have saved less than dropping those copies.

## The rule

The copies are what makes a lost packet cost 30 ms and not a round trip, so they stay on a link that loses any. A phone now counts, over its wakes, the packets that have come in a row with no loss.
From 128 on, its hello says that the link is clean. Neither end then sends copies, and the hello is padded to 300 bytes. One loss ends that, for another 128 packets.

| real packets, 300 ms, no loss | bytes a wake | packets |
| --- | --- | --- |
| Before | 20,400 to 21,100 | 68 |
| Now, a new phone's first wakes | 20,500 | |
| Now, its wakes 16 to 30 | 11,500 | 43 |

Each is one run. They include the share of a payer that stays online, which is 1.5 to 2 kB.

**What it costs.** The first loss on a clean link waits a round trip. In the couriers' own simulation, at 3.5% loss, 16 wakes of 2,000 were late, where 6 were.

## Not done

The messages themselves are as large as they were. The uploads are the next thing to cut: each tower gets its own copy of each record.
