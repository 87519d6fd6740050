# Slow seeds at full strictness

Bug: K7

Slow seeds have their small rooms and life events again. A payee has 10 s to end a claim, and the payer's time to save counts, as in any seed. Where it is part of a miss, the check is
named `promise 3 end to end`, and the payee's own 30 s are still judged. Seeds from 2,000,000,000,000 on keep the old, roomy worlds under these checks.
[The figures](../docs/figures.md#simulated-runs) have the counts. About fifteen runs were read, which led to 802, 804 and 805.

**What does not fit.** Round trips, with no loss. 30 s are ten at 3 s, and fifteen at 2 s. The simulator dials by TCP.

| step | round trips |
| --- | --- |
| A dial | 1 by datagram, 2 by TCP |
| A payer is saved | 1 to 3 more, and 2 for each update that is ahead of it |
| A payee is paid | 3 more |
| An update that the last wake left | 1 or 2 |
| A splice | 4 or 5, and two blocks |

- A payee with a top-up takes 8 and two blocks, so 28 s at 3 s. Any unfinished update, second splice, change of leader or lost TCP segment is too much.
  `a_slow_payee_is_topped_up_in_time` and `a_slow_link_that_loses_packets` stay open for that reason. Storing a splice's draft would save a new leader two round trips at most, and the dial alone takes the spare.
- From the payer's wake, two splices and two updates take about 15 and four blocks: 38 s at 2 s.

**Backlogs on real sockets** were measured, and not mended. By estimate a payment is 200 bytes down and 170 up, and the directions take turns. So 60 at 8 kbit/s take 22 s, and 28 s with three
records and headers. They took 37 to 39 s, and the first 20 came only at 21 s, so the start of a session wastes most. It was not traced.

**Tests.** `seeds_with_slow_links_keep_every_promise` is expected to fail. Two more hold all the other checks, and the roomy worlds' 30 s from *saved*.

**Seen, and left.**

- A relay that is short closes over a top-up whose payments have expired, though its phone is honest and awake: seeds 1000002000220 and 1000002001129.
- A restored twin acknowledged a verdict and was lost before it showed it, so the payment was never shown as received: seed 1000002000030. The phone had the money.
