# Young channels, the chain, and the jam on real links

**The rig still fails with `--real-links`.** It now stands the storm and the lost site, and falls at the slow host. Each row is one run of seed 7, and the later ones have other changes too.

| | the busiest host before the slow one, packets a second | waited over 30 s | paying again |
| --- | --- | --- | --- |
| 0.9.0, from the study of the jam | 14,900 | | |
| With [half of a phone's packets](11400-a-phones-packets.md) | 12,500, and already jammed | 13,272 | Never |
| And one replica of the chain at a time | 9,400 | 6,087 | At 120 s |
| And the read after the greeting, with servers' datagrams and [the lab mended](11401-the-lab-forgot-its-set-up.md) | 9,900 | 3,710 | At 110 s |
| And the mended brake, dials and chain's pair | 8,600 | 1,831 | At 100 s |

## What links of frames had hidden

A phone reads the chain at its first wake after it has opened a channel (R22), and every phone in the rig is at that wake. On links of frames they share one client. On real links each has its own TCP, at 12 packets for a read.

With the chain's first replica lost, a phone dialled both others, and the follower passed its caller on through a third connection. An answer that was 1.5 s late brought three more dials.
So the reads alone put the chain's hosts over their limit, which made the chain late. They then grew to 18,000 packets a second, and the jam never ended. A real network would meet that when many channels are new, as after a breach.

- **A phone dials one replica at a time,** and waits 6 s more before it looks past a leader that has just answered on a new link. A phone that can reach only the third replica waits 4 s, where it waited 1.
- **The read waits for the greeting,** for up to 20 s, unless the last wake was in vain. So a phone in line sends the chain nothing. No payment had waited for the read, and a relay that lies could always outrun it.
  A `sync` with a young channel and nothing else to do takes a round trip more.
- In a crowd, the proof of an address has no copy.

## What stands in the way

In the 10 s after the host slows, all hosts together have these packets a second, and the slow one is offered 14,400 where it can pass 6,000.

| | |
| --- | --- |
| Phones and relays | 11,300 |
| Phones and towers | 7,100 |
| Phones and the chain | 6,400 |
| Servers and the chain, which is mostly callers that the follower passes on | 4,500 |
| Other servers' links | 3,900 |

A trace of an earlier run shows what the first row is. `Busy` notices, with their repeats, acknowledgements and proofs, are over a third, and idle phones' pings a quarter. Copies are an eighth.
Phones that have been greeted still dial towers and the chain, and the slow host has the chain's leader. The next steps would be a read of the chain by datagram, and a `Busy` that needs no acknowledgement.

**Tests.** `chain/crowds.rs` and `flows/young_channels.rs`.
