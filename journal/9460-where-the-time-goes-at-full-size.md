# Where the time goes at full size

**The question.** On the squeezed tenth, 6daee090 has a p99 of 2.8 s and no cliff. The full size had a cliff machine by machine that the tenth shows only in part,
and spent much of its CPU on the packets of a mesh that four relays do not have. At full size, are the servers busy, is the wait a tail of a few machines, or do they mostly wait for each other?
The answer decides between less work for each payment, spreading the leaders, and fewer steps in a wake.

One machine cannot answer it: the storm's peak needs about 50 cores of servers and 20 of phones. The target names 12 servers of 8 cores. The phones need 12 machines of 6 cores, and the audit one of 4.
