# Three round trips at full size

**The question.** [The first run](9460-where-the-time-goes-at-full-size.md) found that the servers mostly wait. Since then a wake has lost a round trip, a merchant's backlog goes in one flight, and leaders and towers do less.
A blank draft misses when a trunk lock is late, and it draws on a budget. Only the full size has 40 relays' locks in one wake, with trunks that take 400 ms on two sites.
Does the short way hold there, with a clean audit, and what is the tail now? The wire is about to be fixed for this release, so a fault must show now. It needs the same machines as the first run.
