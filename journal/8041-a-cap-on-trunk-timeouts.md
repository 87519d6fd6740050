# A cap on trunk locks that time out together

**Problem.** A trunk lock's timeout has 45 blocks to confirm before its payer is refunded, and can need a slot of its own. So over 90,000 locks with one expiry could not all be taken back,
and a peer could claim the rest after the refund. One peer can hold 65,536.

| Option | Why not |
| --- | --- |
| A cap on saved payments | It would refuse earliest, but allow only 500 payments a second. Held payments need no slot |
| 45,000 locks in all | One peer, or 90 payees that vanish, would stop every payment to other relays |
| **45,000 in any two neighbouring spans of 45 expiries, with a peer's own locks counted twice** | Chosen. Stuck locks hold up only payments that expire within three minutes of them. One peer gets 22,500, and the next half of the rest |

The cap is 1,000 locks for each block of the margin, which leaves half of the default slots to others. Locks on a closing trunk count until they are gone.
A release over the cap is refused before any lock is made, as when no trunk has room. The payment stays held, and is released again.

**Cost.** Four updates of a small map and six lookups for each lock. No message and no write. This was not timed.

**Left.** About fifteen peers together, or vanishing payees at as many, can fill a span, and its payments then wait for those locks. A chain with under 1,000 slots in a block is not covered.

**Tests.** `a_relay_offers_no_more_locks_than_can_time_out`, with short margins, and those of `Timeouts`. No test publishes 45,000 locks.
