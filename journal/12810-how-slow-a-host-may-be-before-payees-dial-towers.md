# How slow a host may be before payees dial towers

The simulator's `a_storm_waits_out_a_slow_host_in_line_and_dials_no_tower` was thought to fail again, with two payees dialling towers. It does not: it passes on d4b1d730 and on a5835a69.
The message matches an old log of [the failure that 4d7ac980 mended](11901-a-failover-sent-dockets-to-towers.md). No code changed.

**The margin,** on a5835a69. The test slows the leader's host from 1,000 packets a second to 500.

| packets a second | payees of 500 that dial towers | longest wait, s |
| --- | --- | --- |
| Twelve rates from 440 to 600 | 0 | 5.1 to 6.8 |
| 420 | 1 | 7.1 |
| 400 | 1 | 7.4 |
| 300 | 8 | 10.0 |

**Why those dial.** The leader hands over, and both the hand-over and its hang-ups wait in the slow host's queue. At 300 packets a second it decides at 13.5 s, its heir leads at 16.1 s, and five of the eight lose their sessions only at 19.4 s.
Their records have then been owed for over 4 s, so they go directly, as R19 asks. The new leader welcomes each half a second after its dial.

**Not tried:** a longer patience after a hang-up. A relay can hang up when it likes, so that would let it hold records back for longer.
