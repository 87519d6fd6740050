# Copies on slow links

Bug: K7

**How it showed.** At 3 s a round trip, each lost packet cost about 5 s, and a wake has ten seconds to spare.

**Fix.** A slow link waits most of the time. So a small flight is followed by a copy once 8 kbit/s would have carried it, if the copy is gone before the answer can come.
The hello too. K7's design began only after a first loss, which at 10% is the one that most wakes have.

| part `slow`, seed 1, real sockets | wakes | over 30 s in 0.5.0 | now |
| --- | --- | --- | --- |
| One to five payments; 1 to 3 s, 8 or 64 kbit/s, up to 10% loss | 180 | 10, up to 58 s | 0, up to 25 s |
| A top-up; 1 to 3 s, up to 10% loss | 90 | 22 | 13 |

These are debug builds on a busy machine. In a harsher run, 3 of 30 wakes at 3 s, 8 kbit/s and 10% were still late: a packet and its copy are both lost once in a hundred times.

Seed 2 gave 0 of 180, and 11 of 90.

A backlog gets no copies. Its queues made a link of 0.1 s and 8 kbit/s seem far and idle, and copies cost 60 payments 3 s: `a_slow_link_with_a_backlog_gets_no_copies`.

**Test.** `on_the_slowest_link_a_lost_packet_seldom_costs_a_round_trip`. `a_slow_link_carries_nothing_twice` now allows these copies, and checks that they delay nothing.

**Cost.** An ordinary wake on a slow link has up to twice the bytes, as on a fast one.

**Open: a top-up.** It takes eight round trips and two blocks, so 25.5 s at 3 s. The phone must read the chain itself (R12), which is by TCP, and a lost segment there costs two or three round trips.
A change of leader costs a dial and the steps that were not stored, so 3 to 12 s.
