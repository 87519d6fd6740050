# Towers say their backlog

[9132](9132-business-in-order-of-arrival.md) left a cliff: with towers short of CPU, payments fell to nothing. To get it at will, half the squeezed tenth was played with no fault,
and each tower was stopped and continued so that it had 2.5% of a core from 26 to 56 s. It needs 5%, and part of that is fixed, so this is well over twice the capacity.

| received a second, where 400 fall due | 28 to 32 s | 36 to 56 s | 68 to 72 s | 76 to 80 s |
| --- | --- | --- | --- | --- |
| 6daee090 | 8 | 0 | 24 | 20 |
| A first brake | 144 | 10 | 167 | 1,212, and phones dialled their towers again |
| As kept | 153 | 19 | 475 | 1,620, with new wakes at 3 s |

**So the overload now ends by itself, about 20 s after its cause. The targets of 95% while it lasts, and of 10 s, are missed.**

## What feeds it

1. A relay forgot a request after 3 s, so all that a tower did later than that was in vain. Late answers now count for 20 s.
2. A phone asked again after 1.2 s, and then dialled all its towers. While its relay says that it is busy, it now waits for R19's 4 s, and the welcome waits for its towers.
3. A direct dial costs a tower about 1 ms, and went ahead of all else. A tower whose relays mostly wait now gives those an eighth of its time. One relay cannot bring that about.
4. Nothing slowed the relay. A tower now tells it how long its frames wait. Timing questions at the relay, as 9132 did, cannot tell that from distance, a slow disk or the relay's own delay.
5. **Not mended: a claim record that has stood for 5 s is offered to all three mates.** Behind a backlog its revocation is late, so every claim is. In a profile of the collapse with the other four mended,
   making and examining those offers took 40% of the towers' time, requests 25%, and handshakes under 10%. The 5 s should not count time in which a tower has a backlog. That changes R15's timing, so it needs its own review.

## The brake

Most of a wake's work reaches its towers a second after the greeting, so a window on open questions lets in far too many. The rate is a guess times a factor that falls with the backlog.
The first brake took the recent rate as its guess. That fell to the floor in 5 s, and its limit lapsed while thousands were in line, which brought that second overload.

A fluid model with that lag was run for 108 settings. A gentle factor and a slow guess kept 98% of the capacity at twice the load, where the first settings kept 89%.
A sudden fall to 40% of the capacity still pushes what has begun past 4 s, whatever the brake does.

Only the median group counts, and a phone whose first group has a backlog is sent to its second.

## A review took the ration out again

The third mend let anybody keep a phone from its towers. Two relays can give themselves a backlog, and so does a real overload. Junk hellos then take every turn, as they are not yet authenticated, and a phone that is refused does not try TCP.
Its relay could withhold a record meanwhile, against R19. Sparing phones with a deadline does not help, as anybody can claim one. So the ration, which b800f590 has, is gone.
**The table above was measured with it, and was not repeated without.**

The second mend also gave a lying relay 8 s for R19's 4: it said that it was busy, and called the first group unreached just before the 4 s had passed. The longer wait now counts from when the record was first owed.
Both were found and mended by reading, and neither has a scripted test.
