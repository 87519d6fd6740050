# Our own datagrams, not QUIC

Over TCP a wake paid a round trip before its hello, and a second or so for each lost packet: at 3.5% loss the p99 was 4.2 s
against a target of 1.75. A library was to be preferred if it could reach that.

## What was compared

Commit e42ce2c has the program, in `compare/transports`. A wake is three exchanges of uneven size on the lab's packet links, with
300 ms round trips and 30 ms of service for each. All kinds of link ran at once. The machine had 32 cores and a load of 50 to 140,
and packets were at most 7 ms late at the p99.

QUIC was quinn 0.11 with every advantage. It knew the leader, where ours asks three servers. It held a 0-RTT ticket, and proved no key of its own.
It acknowledged every packet at once, and its `initial_rtt` was 100 ms. *With copies*, both ends also repeated each flight on a new
stream at 100, 400, 500 and 800 ms.

| p99, ms | TCP | quinn | quinn with copies | datagrams |
| --- | --- | --- | --- | --- |
| Wakes on each link | 1,500 | 900 | 900 | 900 |
| No loss | 1,354 | 1,085 | 1,233 | 1,099 |
| 3.5% loss | 3,157 | 4,584 | 2,177 | **1,395** |
| 7% | 4,940 | 6,938 | 4,179 | **1,511** |
| 7%, in fades of 200 ms | 5,383 | 17,506 | 5,626 | **2,185** |
| UDP blocked | 1,364 | none got through | none | 1,501 |
| UDP blocked, 3.5% | 3,148 | none | none | 3,002 |
| Round trips of 1 to 3 s | 12,020 | 9,061 | 9,052 | 9,076 |
| 2 s and 8 kbit/s | 14,574 | 16,086 | 16,084 | 13,104 |
| MTU 1,000 | a third failed | all failed | all failed | 1,869 |
| IP bytes a wake: no loss; 1 to 3 s | 5,404; 6,403 | 12,201; 11,300 | 15,746; 11,304 | 10,565; 6,116 |
| Leader's CPU a wake, µs, over all links | 457 | 1,696 | 1,900 | 730 |

Other runs at 3.5%, with other seeds or earlier code: TCP 4,871; datagrams 1,377 and 1,390; quinn with copies 1,943, and 4,142 and 3,279 with an
`initial_rtt` of 33 and 200 ms. With no ticket it took four round trips, and 10,008. One batch of quinn runs at a load of 135 ran out of CPU, and is left out.

Quinn missed every target with loss. I did not trace why; its timers double during a handshake, and its congestion window shrinks at each loss. It would
also need TCP beside it for blocked UDP, and tickets that outlast a phone's process and a change of leader.

## The design

- **One stream, two ways.** A one-way move to TCP would have been less code, but a till would stay there after its first backlog.
  The hello by datagram and all else by TCP was not built: an earlier prototype had it at 2.9 s.
- **Copies at 100 ms.** Timers alone cost 400 ms for each loss, and the p99 at 3.5% has two. Copies nearly double the bytes. In the lab's
  everyday traffic a wake took 23.4 kB against 12.4 by TCP, and relays 15% more CPU at a low rate. That was before pings lost their copies.
- **TCP starts 110 ms late.** Its handshake then ends just after the greeting, and no server accepts it. Blocked UDP pays those 110 ms,
  and so is slower than the same flights on plain TCP. Waiting a whole round trip would have broken that target.
- **No memory of the leader.** It would save about a tenth of the bytes, but each phone's first wake after a failover would lose its copy or
  its padding, and that is when the p99 is taken.
- **A killed leader resets nothing any more.** So followers keep each hello's id, and the successor tells those phones too.
- **An empty record after each flight by TCP** took blocked UDP at 3.5% from 3,372 ms to 2,761 and 3,002. That is within the spread between
  runs, so the gain is not proven.
