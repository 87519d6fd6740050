# Letting phones in after a jam

**Problem.** With 1.5 times its calm packets after an outage, [the network never drained](3040-unanswered-phones-sent-more-than-served-ones.md).
A count of packets by kind showed the cycle. Unanswered phones nearly fit. A leader is elected and takes all of them, its TCP links fail, and the
phones that it has admitted dial their towers as well.

**The rule.** After a jam, a relay takes new phones only as fast as the network stays clear. The others get one receipt and no handshake.
A hello says whether its phone is idle, which goes last, or has a deadline, which never waits.

A jam is five seconds of late reads of the chain, with late commits or no leader. A failover is shorter, a slow disk or chain delays only one of the two,
a far link is steady, and a cut gives no late answers. None of those should set a limit, as one takes a minute or more to lift.

## Measured

`tools/promises/packet_budget.py` on release builds, at load averages of 60 to 440. 160 payments fall due each second.

| | budget | result |
| --- | --- | --- |
| Before | 1.5 | At most 11 paid a second |
| A rate that grows ever faster, and falls at a queue of 80 ms | 1.5 | It grew from 23 to 721 in 7 s, and the network collapsed again |
| Nearly linear growth, and almost nobody let in at a queue of 50 or 25 ms | 1.5 | 200 to 300 paid a second for half a minute. Both runs then collapsed |
| A cut of 15% for 5% at each look, at 25 ms, and the relay slows its own work | 1.5 | No collapse. 863 overdue after 65 s, from 5,348 |
| The same | 2.2 | The backlog lasted 45 s, and the script passed |
| A cut of 25%, at 15 ms | 1.5 | No collapse. 1,330 overdue. Not kept |
| As kept: 15%, and a cut link is no jam | 1.5 | No collapse in two runs, and no loss after 15 s. 2,300 and 2,955 overdue |
| The same | 2.2 | The backlog lasted 60 s, too long for the script |

**The script still fails at 1.5.** The port keeps no order among those that it turns away, so some waited over two minutes. The cost is a slow
return where there is room: the rate takes about a minute to reach 500 a second.

## Receipts held up a restart

A follower with no leader answered hellos with a receipt at once. Those dials then fell silent for 5 to 10 s, and a replica that restarted and won had no token to call them with.
It now does so only after 3 s. `scenario site-lost --scale 0.2`, with two seeds side by side at a load of 25:

| longest wait, ms | before | after |
| --- | --- | --- |
| A site is lost | 2,168 and 2,306 | 2,259 and 2,218 |
| One more replica restarts | 10,903 and 10,880 | 5,668 and 5,692 |

The second still misses its 3,000. The relay serves again 1.5 to 1.8 s after the kill, and the rest is not traced. At a load of 193 the two were 5,485 and 7,054.
