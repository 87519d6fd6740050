# Whom a new leader calls first

## Problem

A new leader told all phones at once, after loading, and those with business then waited behind thousands of idle ones at each flight.
Other relays noticed a hung leader only after 1 s of silence. One sender could fill a follower's tokens.

## What was tried

The runs have two relays of 50,000 phones, 250,000 held payments and a round trip of 300 ms. About 9,000 to 11,000 phones are connected to each. A leader hangs, then the other relay's,
and then one is killed. Each row is one run, with servers and phones together on its own machine of 8 cores. Audits were clean.

| | longest wait of a payee there, s | where only the payer is there | loading, s | events' lag p99, s |
| --- | --- | --- | --- | --- |
| 0.3.0, links of frames | 5.1, 5.2, 5.6 | 3.7, 4.0, 4.2 | 0.3–0.5 | 0.2 |
| Datagrams and the quicker election, links of packets | 7.2, 8.3, 10.2 | 6.8, 8.2, 7.4 | 0.7–1.3 | 3.0 |
| The news while loading, busy first, 8,000 a second; packets | 5.8, 7.6, 13.8 | 3.7, 7.1, 7.0 | 1.0–1.6 | 1.0 |
| **Summons, and the idle at 1,000 a second;** packets | 8.9, 8.1, 12.6 | 3.5, 4.6, 9.2 | 0.8–1.5 | 5.4 |
| The same, links of frames | 4.5, 3.9, 3.2 | 3.1, 3.5, 2.0 | 0.5–0.9 | 3.5 |

**The target, the usual p99 and 1.5 s, is not shown.** Every newer run was short of CPU, as its lag shows, and the machines differed in speed.
The script was also harder than meant: its storm was squeezed into 75 s. The rows with packets say little more than that 8 cores are too few for them.
A run of the final code with the right storm, on a shared machine at a load of 130, missed 3,163 payments. It has not been run where there is room.

`leader-paused --scale 0.1`, side by side at a load of 51: the longest wait fell from 1,529 to 1,153 ms. With `leader-killed` it was 635, and is 684.
In the simulator, with no load and a round trip of 300 ms, a hang adds 0.4 to 1.55 s to a wake.

## Choices

- **Summons.** Order alone cannot find an idle phone whose payment has just come, so any pace was too fast for the relay or too slow for that phone. A token is now a hash of
  the phone's key and hello, and is stored with the hello's number. The leader calls a phone as soon as it has mail.
- **A pause of 60 ms** before the first greetings. Hellos that had waited arrived before any tower was linked, and got no height.
- **No limit for each sender,** as a carrier has thousands of phones at one address. A full table takes from whoever has the most. Forged addresses can still fill it.

## A wrong guess

The slowest simulated wakes lose the leader while their hello is being answered. I took the cause for trunk locks that a new leader gives back at once.
Keeping those for three blocks changed no figure. More likely the resent hello is stale (R26), and the phone must dial again. A dial could start afresh when it hears of a takeover; that was not built.
