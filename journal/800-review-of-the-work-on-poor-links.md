# Review of the work on poor links

It covers 795 to 799.

**Found.**

- Timing offers by a ping raised the first batch to 24, and so to 8 beside letters. That failed `on_a_narrow_link_a_payment_comes_before_the_outbox`: 17.3 s against 16.
  Beside letters it is 4 again, until the link is timed.
- The wait over a stall began late (801), and its extension counted its own time twice (802).
- A slow payee cannot always claim alone (803). That is older than 798.

**The longer wait.** With the record at two towers it risks nothing: they claim from either commitment, and the record of 700 has whole signatures for both.
Without, the relay gains no timing that it lacked, as it chooses when the reveal comes. A payee that reaches no tower must keep its coverage for up to 5 s longer.

**Tests.** `a_slow_link_carries_nothing_twice` now allows copies, which is the design. It still counts every original byte, and has gained a limit on time. No other was eased.

**The claim format of 700** adds 128 or 192 bytes a lock to a draft, and 192 to a record: 0.3 to 0.4 s a batch at 8 kbit/s, and 0.05 s at 64. Every backlog of the
simulator's table fits with it. On real sockets, 30 payments at 3 s and 8 kbit/s miss by 0.9 s, so it is part of that miss.

**Left.** Two tests of relays that are replaced still run with a window of 30, where they had 20. At blocks of 100 and 200 ms, five silent blocks are one restart.
