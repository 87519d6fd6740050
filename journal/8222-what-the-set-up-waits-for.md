# What the full-size set-up waits for

It took 803, 928 and 999 s on 24 machines, and the aim was 300. **That aim is missed.** Nothing here ran at full size.

## Measured

In the earlier full-size runs, openings took 11 of 16 minutes, at 3,000 to 7,000 a second, and 5 million held payments were saved at 27,000 to 30,000 a second.

Here 100,000 channels were opened and 60,000 payments held, with 4 relays, 8 towers and a chain of three, on 12 cores that other work shared. That inflates CPU time, perhaps twofold.

| CPU, ms | phones | relays | towers | the chain's three |
| --- | --- | --- | --- | --- |
| Opening a channel | 3.1 | 2.8 | 1.2 | 1.0 |
| Holding a payment, with about one for each payer | 3.4 | 2.8 | 2.8 | 0.5 |

The chain's leader had 80% of the chain's samples. Of its own, 14% were its one Raft thread, 24% its two threads for connections, and about 18% checks of signatures. The rest is flat.
A second run, of 16,000 channels on quieter cores, gave 2.5, 2.1, 0.9 and 0.7 for an opening. Both include what idle nodes spend, which weighs less at a higher rate.
With all 40 relays and 60 towers, those cores were starved by the mesh itself, and the run says nothing of rates.

## Reasoned, for 2 million channels

Every part but the chain's leader is spread over 12 machines. It has three limits of about the same size:

| | needs | at best |
| --- | --- | --- |
| Its CPU, 0.8 ms for each | 1,600 s, on 8 cores that 15 other nodes share | 200 s |
| Its Raft thread, 0.11 ms for each | one core | 220 s |
| Sending about 400 bytes for each to 100 followers | 80 GB, through a tunnel that uses its cores | 270 s at 300 MB a second |

The held payments then add 170 s. These are rough, but no change of the lab's pacing would reach 300 s. Saving payments while later channels still open would gain 170 s at most, and was not built.
To reach it, the chain must send followers only what they need of a funding, and cost about a third as much. A real network of this size wants both too.
Writing channels straight into the stores was turned down in journal 130, and its reason holds.

## What was built

Each payer of a held payment asked the chain about its funding by itself, which is nearly 2 million questions for one leader. A thread's questions now travel together, as they did for openings.
Side by side, with 40,000 payments, the chain's CPU in that phase fell from 5.2 to 2.1 s. The phase took 24 s in both, as the chain is not the limit at that size.

`tools/measure/fold.py` removes the phones that never wake. They cost most of the set-up and of the drain, and add only to what relays store.

| `headline --scale 0.1` | channels | held payments | the full size's set-up, from 928 s in proportion |
| --- | --- | --- | --- |
| Whole | 200,000 | 505,000 | 15 minutes |
| Folded | 96,824 | 294,724 | 8 minutes |
| Folded, with `--seconds 260` | 52,035 | 170,816 | 4 to 5 minutes |

It is a tool and not the default, as smaller stores make the run easier.
