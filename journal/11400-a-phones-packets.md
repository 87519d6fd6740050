# A phone's packets for a wake

**The problem.** Hosts fall over on packets, and most are their phones'. A wake on real links took 83, where 20 would do. The aim was 42.

## The count

A trace of each packet and frame, in a calm script: 4 relays, 8 towers, 100 payments a second, real packets at 300 ms, and no loss. Each phone is new, stays about 6 s, and has 2.3 payments. The chain is [counted apart](11402-young-channels-and-the-chain.md).

| for a wake | 436afd25 | now | now, with [the lab mended](11401-the-lab-forgot-its-set-up.md) |
| --- | --- | --- | --- |
| First sendings | 22.3 | 22.3 | 22.3 |
| Copies | 28.8 | 0 | 0 |
| **To phones that have gone** | 11.1 | 5.3 | 4.9 |
| Hellos and their pieces | 7.7 | 7.7 | 7.7 |
| Tokens and receipts | 5.2 | 2.9 | 2.9 |
| Bare acknowledgements | 4.4 | 1.5 | 1.5 |
| TCP | 3.0 | 3.0 | 0 |
| Pings and pongs | 2.5 | 0.9 | 0.3 |
| All | 85.1 | **43.5** | 39.5 |
| kB that cross the link | 29.2 | 15.9 | 15.7 |

**So 42 is missed by 1.5,** as the lab's mend is no gain of the product's. Nobody had noticed the third row. The lab's report leaves it out, as those packets cross no link.

## Each change alone

One build had a switch for each, and three runs played at a time. With all off it counted 82.2, as two small changes had no switch.

| change | packets | why it is safe |
| --- | --- | --- |
| Copy only what somebody awaits | −6.9 | The wallet's state and the frame's kind decide. An awaited flight brings a copy of any before it |
| Copies ride on the next flight | −2.9 | Only up to a size that has arrived |
| A silent phone gets only the oldest flight again, for 12 s | −4.1 | Its own ping comes before the next try would |
| A payer's first ping after 7 s, and none after 0.5 s | −1.1 | Its hello and its tokens bring a takeover's news |
| **Lone packets where the neighbours are clean** | −29.6 | See below. 2.1 of that are acknowledgements, which wait 400 ms |
| With those, no receipt for a token | −2.1 | |

**An idle phone that finds a new leader by its ping asks towers nothing.** When a leader of 1,500 idle phones was killed, the servers' TCP had 8,200 more segments in the next 26 s, and now has 3,600. That is one pair of runs.
The relay then does not know that the phone has a height, so its next payment takes the long way. Phones that are summoned have business, and still ask.

## Judging a link by its neighbours

A phone must see 128 packets in a row before it drops its copies ([9341](9341-a-clean-link-needs-no-copies.md)), which takes about ten wakes. A port sees that many in a moment.
So it keeps a score for all its callers, and one for each network. An arrival adds 1, a proved loss takes 1,000, and links count as clean from 1,000 on. Whatever the weather, about one packet in a thousand at most is then lost for want of a copy.
A connection testifies for 64 packets and one loss. A stranger who feigns losses brings back the copies that all links had before.

**Its gain depends on the network.** It is whole in a lab with no loss, and nil where phones lose over 0.1% on average. A real phone on a clean link had no copies before either, from its tenth wake on.
With this rule off, which stands for a lossy network, the other changes gave 69 packets for 85, before outcomes and attestations lost their copies.

**Costs.** The first loss on a lone link waits about 740 ms at a round trip of 300, where a copy came after 30. A phone that returns from over 12 s without coverage gets its letter at its ping.

## With 3.5% lost

The storm at a sixtieth of its size on 5 relays and 8 towers in three sites, with a machine killed. Old and new ran alternately on seven quiet cores, and all audits were clean.

| ms | 436afd25, three runs | now, five runs, of which the first two still copied outcomes |
| --- | --- | --- |
| Wake to paid, p50 | 1,292; 1,293; 1,300 | 1,310; 1,294; 1,283; 1,290; 1,289 |
| p99 | 1,795; 1,757; 1,950 | 1,878; 1,744; 1,834; 1,760; 1,770 |
| Pay to saved, p99 | 1,553; 1,543; 1,633 | 1,541; 1,562; 1,616; 1,548; 1,541 |
| Packets on phones' links, with the chain's | 307,000 | 269,000 |

The waits are the same, on 12% fewer packets. All figures here are from before dockets.

## Not built

- **One parity packet for a flight,** in place of its copies, would save about 4 on a lossy link. But two losses among five packets are twice as likely as the loss of one with its copy, so waits would grow.
- **Long waits for acknowledgements on any clean link.** A link that loses 0.5% counts as clean by its own run half of the time, and 2.5% of its wakes would wait 340 ms longer.
- **The token in the hello** would save 2. A hello with offers has no room that an older follower would skip.
- **Fewer hellos.** Four of the seven are copies, and they leave before anything is known of the link.
- A payer's record and page are 17 bytes too long for one datagram, which costs half a packet for a wake.

**Tests.** `couriers/copies.rs`, `couriers/neighbours.rs`, `links/neighbours.rs`, `flows/idle_redials.rs` and `a_payer_pings_once_before_that`.
