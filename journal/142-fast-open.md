# TCP Fast Open, measured against the gated reveal

**Problem.** [002](002-five-round-trips.md) chose the gated reveal on paper. Fast Open reaches five round
trips too, with no shares and no gate, and lets a phone cancel a claim until its towers have answered.

**Built.** In commit `41a3aa7` a dial asks for Fast Open, and the phone reveals only after its towers'
acknowledgements. The lab's phones skip TCP's round trip, as if every dial had a valid cookie.

**Measured.** One run each of the same script on debug builds: 3,000 phones, 60 payments a second for
40 s, a 300 ms round trip, a load of about 35. Both audits were clean.

| | Gated reveal | Fast Open |
| --- | --- | --- |
| Wake to paid, p50 and p99, ms | 1,582 and 1,654 | 1,600 and 2,144 |
| Payments to a phone that was asleep: over 6 round trips | 0 of 1,647 | 10 of 1,648 |
| To one that was connected: over 6 round trips | 0 of 704 | 223 of 694 |
| Pay to saved, p99, ms | 1,598 | 1,534 |

A connected merchant's cycle is three round trips without the gate and two with it, and a payment can
wait out one cycle before its own.

The cookie was tried on real sockets, in a network namespace, by the kernel's counters. Five syncs from one
address all sent their hello on the SYN. Five syncs, each from a new address, sent none. A phone that
comes back into coverage behind a carrier's NAT often has a new address.

**Chosen.** The gated reveal. The two could be combined, for four round trips where the address has not
changed. That was left out: the lab cannot tell how often that is, the listener needs a socket option
that our safe libraries do not offer, and a cookie in the clear links a phone's wakes.

**Not built.** Signatures riding on releases. It helps a waking phone only, and a wrong guess abandons a
signed state (R10).
