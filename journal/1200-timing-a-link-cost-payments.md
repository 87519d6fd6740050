# Timing the link cost payments

Bugs: two regressions of [1000](1000-a-round-trip-that-towers-prove.md), from the tester of the wallet's fixes

**How it showed.** At 3 s and 8 kbit/s, 30 payments that 0.6.0 paid were all refunded, if the payee woke 33 to 37 s before the cutoff. So was a single payment
at 3 s, if the towers were 0.5 to 0.9 s from the relay.

**Cause.** The proven round trip counted the link's own queue, and the relay's way to its towers. A rescue has neither.

**Fix.** Near a cutoff, a payee with over four releases asks its question 30 ms ahead of them. And if the towers' answer took 0.3 s longer than the relay's dial, it dials them once,
and takes the time until a quorum has answered the handshake. A relay can shorten neither.

**Tests.** `a_narrow_link_is_timed_before_a_backlog_fills_it`, `though_its_relay_is_far_from_the_towers`. The simulator has no packets, so the first checks only the order.
The tester's scripts, once each on real processes: 90 of 90 at 35 and 37 s, and 80 of 90 at 33 s, where 0.6.0 has 90. With far towers all 27, and the audit is clean.

**What failed.** A frame of its own was not enough. The question shared a datagram with the releases and took 4.3 s, against 3.2 s alone.
Capping the figure at 3 s was rejected, as early pongs could then rob a slower link.

**Cost.** No format. Near a cutoff, one question and 30 ms, or three handshakes. By TCP such a dial takes two round trips, so there it helps only if the towers are further off than the phone.
