# Three round trips at full size

**The question.** [The first run](9460-where-the-time-goes-at-full-size.md) found that the servers mostly wait. Since then a wake has lost a round trip, a merchant's backlog goes in one flight, and leaders and towers do less.
A blank draft misses when a trunk lock is late, and it draws on a budget. Only the full size has 40 relays' locks in one wake, with trunks that take 400 ms on two sites.
Does the short way hold there, with a clean audit, and what is the tail now? The wire is about to be fixed for this release, so a fault must show now. It needs the same machines as the first run.

## The run: it collapses

The script, the sites and the fault were the first run's. The program was 1b6f3dbf with blank drafts, the merchants' single flight and the towers' savings, as they stood shortly before they were merged.
It also had the greeting that [9381](9381-a-greeting-beside-its-towers.md) dropped. It lacked the later beat, [the earlier takeover](9400-a-takeover-that-starts-sooner.md) and [the towers' word of a backlog](9401-towers-say-their-backlog.md).

**These were other machines, and worse ones.** They lost 13 to 17% of their time to other tenants, where the first run's lost 3 to 7. Two lost a third.
One disk outside the lost site stalled for up to 3 s at a time, from 60 to 75 s. So the two runs cannot tell whether the changes made the network easier to tip over.

| waits that began at | paid a second | paid p50; p99 | saved p50; p99 | commits; trunks; towers; door, ms | % computing; kernel; others; stolen; disk; idle | cores: leaders; followers; towers |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 s, calm | 2,827 | **1,342;** 2,385 | 705; 1,987 | 136; 225; 72; 0 | 14; 6; 16; 17; 2; 45 | 11.1; 3.2; 4.7 |
| 40 to 66, storm | 7,749 | **1,562;** 5,168 | 739; 2,269 | 195; 367; 158; 2 | 25; 8; 17; 13; 4; 33 | 18.7; 4.0; 8.6 |
| 66 to 78, the site is lost | 6,966 | 2,993; 16,398 | 894; 15,573 | 233; 589; 181; 16 | 31; 9; 18; 8; 8; 27 | |
| 78 to 90 | 3,879 | 3,160; 22,355 | 1,116; 28,617 | 409; 1,292; 446; 595 | 42; 12; 18; 8; 1; 19 | 22.1; 2.7; 8.6 |
| 130 to 190 | **0** | | | | 35; 9; 17; 11; 1; 26 | 6.4; 2.2; 19.2 |

The rows count only waits that had ended by 215 s. The short way took about 300 ms off the median, in calm and in the storm. The merchants did not gain: in the storm their median was 2.2 s.

From 90 s on, relays called the network jammed. Their links to towers timed out, and phones dialled the towers themselves: one server held 33,000 TCP connections, with 25,000 more half open.
At 108 s the chain's two live replicas lost their link. **Nobody was paid for six minutes, and the site's return at 193 s changed nothing.**

## What kept it down

The run had failed, so the phones' machines were used to find the loop, by routes that discard packets to some ports.

| at | | then |
| --- | --- | --- |
| 338 s | Phones cannot reach towers | Still nothing, for 115 s. No relay or tower had the chain's tip, and the chain had no leader. One of its machines passed over 50,000 packets a second each way, with its tunnel at a whole core |
| 453 s | Nor the chain | **The chain had a leader 7 s later.** After 10 s more, 11,000 were paid a second |
| 507 s | Towers are open again | Payments went on |
| 537 s | So is the chain | Payments went on, and the backlog ended by 600 s |

With no chain, towers give no height. A phone that has had none for 20 s suspects a hidden close, and reads the chain. It paused between tries only if its relay was silent too, and these relays talked.
So each such phone dialled all three replicas about every 6 s, and 160,000 were awake. That kept the replicas from hearing each other. The rule dates from 0.7.0, whose [first full-size run](3000-the-first-full-size-run.md) also stayed down.

**The change.** A phone with no claim, close, funding or restore now pauses for 8 to 64 s after a question that timed out, whatever its relay does.
In the simulator an idle phone asked 46 times in five minutes, and now asks at most 8. **That has not run at full size.** By count it leaves about 7,000 dials a second for three machines, which may still be too many.

## The audit

**It failed, on waits and on early refunds.** It found no payment that was lost or paid twice, and no wrong balance.

- 938,404 of 6,968,732 payments missed their 30 s. Wake-to-paid p99 was 219 s. The phones' own machines were up to 64 s late as the backlog came.
- 69,774 were refunded before their cutoff. All were for the busiest merchant, whose 300 a second come to more than a mailbox's 100,000 letters in six minutes. That cause is by count, and was not seen in a log.
- Relays closed 227 channels, each over a phone that had vanished in mid-claim with a payment about to expire. The script has 50,000 payments that race their cutoffs in the storm.
- 74% of batches took the short way, and 6% missed it. Those counts include the collapse.

## What stands in the way

- **The first fall.** It came 18 s before the chain's, from phones that dial eight towers when their relay cannot reach one. [9403](9403-keeping-phones-from-the-towers.md) tried to stop that, and would have sent more phones to the chain. With the pause above it is worth another try.
- **The chain's public port shares its machine's packets with its Raft links.** A leaderless replica also holds each caller until it times out. Refusing at once would cost fewer packets, but phones pause only after a silence.
- **Trunks** are the servers' longest step, at four hops and three commits in turn, and they grow fastest under load. A payee's relay that signs first would save two of each. It was not built.
- **A slow machine slows every wake,** as each has locks from several relays. With 13% stolen the storm's p99 was 5.2 s before any fault.
