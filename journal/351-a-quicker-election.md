# A quicker election

**Partly overturned** by [9131](9131-what-a-lost-site-cost.md).

## Problem

A hung leader cost 0.65 to 0.85 s of election, by the index of its successor. A false election makes every phone dial again.

## Options

| option | why not |
| --- | --- |
| A fixed, shorter timeout | A machine that is short of time would lose its leader just when a rush hurts most |
| Heartbeats every 50 ms | Three times the idle cost, and the spare follower's fsyncs follow them |
| **Twice the longest silence of the last minute, from 0.4 to 0.6 s** | Chosen |

Both followers must lose patience, so one that has seen the leader late holds the election off. The survivors take turns whichever
replica failed, and the first asks again at each tick. 0.3 s was not tried: a slow fsync can keep a leader's loop from ticking for 225 ms, on top of 150 between heartbeats.

A first version repeated a false election, as the deposed leader had not seen itself late. One that has led in the last minute is now
patient. So a second failure within a minute takes about as long as before.

## Result

Simulated, a punctual leader is replaced within 0.5 s, in 90 of 90 tries.
No run logged a needless election, including seven with all servers on two cores, and one at a load of 130. A leader that stalls for 0.4 to 0.6 s with no warning is now replaced, and was not.

The test that a cut-off leader learns of it allowed 0.7 s from its successor's start, up to 1.7 s in all. It now allows 1.3 s from the cut.
