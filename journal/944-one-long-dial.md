# One long dial makes a fast link slow

Fixed in [1000](1000-a-round-trip-that-towers-prove.md).

**How it showed.** A payee's hello is held up for 14 s. Its link is fast from then on, and the cutoff is 30 s away. It refuses the lock, and the payment is refunded. After 10 s it is paid.
A dial of over 15 s times out, and the next is quick.

**Cause.** Since 940 a reveal counts half the dial as a round trip, for as long as the connection lasts. The relay counts at most 3 s.

**Test.** `one_long_dial_of_14_seconds`, expected to fail.

**Rejected.** With the wallet's count capped at 3 s too, the payee is paid. But on a link that is truly slower it would reveal what it cannot claim alone, and a theft is worse than a refund.
To dial again, or the second design of 943, would tell the two apart.
