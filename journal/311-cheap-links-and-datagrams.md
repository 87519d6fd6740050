# The cheap links, once phones use datagrams

Links of frames charged each dial a round trip for TCP. Wallets no longer wait for that, so the largest runs would have measured a
path that nobody takes.

Dropping that round trip alone would flatter: a server may answer a hello with only about 2 kB, and has a window after that. So the
fleet dials by datagram on every kind of link, which also gives the servers their real work, and frames wait for flights of
2, 12, 12, 24, 48 kB and so on. The first two sizes are the transport's own constants.

## Checked against links of packets

Round trips from a wake until the last held payment is received, at 600 ms with no loss. One run each.

| payments | 1 | 10 | 20 | 50 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Frames | 3.0 | 3.1 | 4.0 | 4.1 | 5.0 | 8.1 | 15.1 |
| Packets | 3.0 | 3.0 | 4.1 | 4.1 | 6.1 | 8.9 | 17.4 |
| Frames, with the wide window | 3.2 | 3.1 | 4.2 | 5.2 | 5.2 | 5.3 | 12.9 |
| Packets, with the wide window | 3.1 | 3.1 | 4.1 | 5.1 | 5.1 | 5.3 | 12.7 |

The transport later got a window of 128 kB for links of 1 Mbit/s or more, and the frames follow it. Other changes came in between too.
Narrower links keep the first model, which was one or two round trips too kind from 100 on.

A hello that the transport sends again after a takeover is free on frames, so failovers must be timed on packets.

## Links of packets against real loss, again

The script of [310](310-links-that-lose-packets.md), at 0699419, with drafts and datagrams. One run each, and none left out. Here each lab
run had a quiet machine of 8 virtual cores. All audits were clean, with nothing missed.

| loss each way | wake to paid p50, p99, ms: real | lab | p99 without merchants: real | lab | pay to saved p99: real | lab | kB of IP a wake |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 996; 1,354 | 975; 1,310 | 1,081 | 1,010 | 1,318 | 1,292 | 24.7 |
| 3.5% | **1,476; 2,750** | 994; 2,249 | **2,397** | 1,435 | **1,864** | 1,393 | 25.5 |
| 7% | 1,044; 3,260 | 1,009; 3,033 | 1,758 | 1,771 | 1,552 | 1,549 | 26.3 |

The real run at 3.5% checks nothing: one of its servers had a load of 6.9 on 3 cores, while the other two were nearly idle. I had
sized them too small, and did not repeat it. The other two rows agree within 8%.

One wake decides the p99. The busiest merchant returns from a nap to about 170 letters and takes 2.5 s or more, and what arrives
meanwhile waits too. That is two thirds of the slowest hundredth with no loss, and nearly all of it with loss.
