# A takeover that starts sooner

On the squeezed tenth, nearly all of the slowest 1% woke within 1.5 s before the site's loss. Each phone's frames were traced in two runs, with the elections and the relays' links.
A payee in mid-wake at a lost leader waited for these, in ms after the site fell silent:

| step | with the first two changes below | with all | the limit |
| --- | --- | --- | --- |
| Both followers have given the leader up | 290 | 265 and 295 | Their patience, 250 to 300 |
| The news leaves | 400 and 440 | 300 and 440 | 20 more |
| The leader serves | 450 and 480 | 400 and 570 | |
| The phone has its new greeting | 1,060 to 1,150 | 940 to 970, and 1,090 | 450 after the news, and a commit |

The two figures are the two relays. The second had the shorter log first in turn, which the last change below mends and which was not timed again.

| change | its own gain |
| --- | --- |
| A new leader dials towers and peers during its load, and starts on the tip that it read as a follower | It serves as the load ends, and its links are up then. Before, in one run, that took 25 ms more and the links a further 75 to 100. A chain that fails over with it no longer counts. |
| A follower announces as it stands, and not once it leads | 45 to 115 ms, for phones and peers |
| The relay tells a phone that its group has stalled, with its next frames | The round trip that its claim lost to `Unreached`, 350 to 400 ms. 11 of 34 traced slow wakes had that, and those whose claim left later than 0.4 s after the loss no longer do. |
| A height that comes just after the welcome is waited for, and a later direct answer does not move the route | See below |
| A leader that loses the lead hangs up on idle phones over up to 15 s | Not timed. At full size one hand-over in calm stopped a relay for 2 s, and its thousands of idle phones dialling at once are the likely cause. |
| The survivor with the longer log stands without waiting for its turn | 100 ms in one election of four that were traced |
| A server asks a follower again after 100 ms, not 250 | Two new leaders had linked 190 ms after both served. Not timed again. |

**The waits of 8 s.** At full size about 300 wakes took 7 to 9 s, and the towers' CPU doubled. One such wake was traced here. Its first group had lost two towers, and the second's height came 18 ms after the welcome.
The phone took that for silence, and dialled all eight towers. The two that were left of the first group gave it a height, so it sent them its claim, and waited over 4 s for a third. The traced run with the change had no direct dial.

`squeezed --seed 9401`, one run each on a busy machine, still with four round trips:

| | paid p50; p99; longest, ms |
| --- | --- |
| 6daee090 | 1,721; 4,391; 13,682 |
| With these, and the lab's proxies carrying the takeover's datagrams | 1,707; 3,024; 4,598, with a clean audit |

Single runs differ by more than that ([9003](9003-the-first-gains-beside-0-8-0.md)), so the traced steps are the evidence.

## What stands in the way

A failover still costs a payee in mid-wake about 1.2 s, and the target is under 1. Of that, 0.3 s is the patience, 0.65 the news, the dial and the greeting, and up to 0.3 the flight that was lost.

- **A hello that repeats the last flight** would save 0.45 s. A reveal needs the revocation before it, so the hello would have to carry both, in pieces, to the replica that sent the news. It was not built.
- **News at 150 ms of silence** would save 0.14 s. But each stall that long would then cost all wakes under way a round trip, on machines that lose time to other tenants.
- **The busiest merchant** is a quarter of the slowest 1%. Its new leader shows it 80 letters, and the other 186 a round trip later.

## A dead relay slows nobody else

With one of four relays paused for 35 s at half the tenth's size, the others' payers had a p99 of 1,528 ms and a longest wait of 1,761. Their payees had 1,988 and 2,121, against a p99 of 1,839 before.
A batch waits for a late lock for three usual locks' time, which was about 0.55 s, and then leaves without it.
