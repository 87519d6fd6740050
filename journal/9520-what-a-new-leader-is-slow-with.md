# What a new leader is slow with

At full size new leaders served half a second after the site's loss, and their waits stayed long for over 10 s ([9460](9460-where-the-time-goes-at-full-size.md)).
The suspects were cold caches, trunks, dropped locks, the door, and idle phones.

## With cores to spare, it is not slow

52e9eb8c played the squeezed tenth's script on five cores, once. The site fell silent at 50 s, and two new leaders served at 50.7 s, after loads of 53 ms.

| wakes that began at | before | 49 s | 49.5 | 50 | 50.5 | 51 | 52 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median wait at new leaders, ms | 1,320 | 2,375 | 2,177 | 1,564 | 1,382 | 1,369 | 1,319 |
| At the others | 1,330 | 1,786 | 1,594 | 1,396 | 1,364 | 1,345 | 1,322 |

So caches, trunks and locks cost nothing that shows. Other relays' wakes wait only if one of their payers is at a relay that has no leader.

But a new leader's logic took 0.45 cores for its first 6 s, where an old one took 0.29. Of the extra samples in a profile, about 27% were handshakes, and 23% signatures and keys.
An idle phone's greeting also settles the delivered holds that were waiting for an update. The store's filters were about 3%.

## At full size the idle phones are the load

Each of 13 new leaders had 5,000 idle phones, and gained 500 a second for 8 s: 200 by its news, and the rest by pings that went unanswered and by new wakes.
In the first run it used 0.75 to 1 core in place of 0.5. The machines went from 60 to 85% busy, every leader's beat doubled, and every relay's trunk step went from 280 to over 600 ms.
At the slowest relay, idle hellos had stood for 4 s, and so were all ahead of new payees. Those waited 0.9 to 1.9 s at the door for 6 s.

| change | its own gain |
| --- | --- |
| A crowd of 256 idle phones or more gets no news. A letter or a tap still summons each at once | By count, 300 greetings a second in place of 500, and up to 600 datagrams a second fewer. All are back by their pings within 24 s. Not timed |
| While business waits, idle hellos get one start in four | In the line's test, 10 of 40 starts where they had all. Not timed |

A summons costs an idle phone one round trip, which leaves its payment as quick as a wake. A payer that only watches for an outcome hears of it up to 24 s late, where it was 13.

At first the crowd's news was only put off by 22 s (6a27a057). It then went to phones that had all dialled again.
One run of a development build on four cores was overloaded before the fault, with a lag of 233 ms, and says nothing.

## What stands in the way

A wake that is cut off costs 1.05 s more. [9400](9400-a-takeover-that-starts-sooner.md) has its parts, and they have not changed.
An idle phone still costs its new leader a handshake and a greeting. Sparing it those would take sessions that followers can continue, which is a change of the wire.
