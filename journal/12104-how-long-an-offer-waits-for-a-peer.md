# How long an offer waits for a peer

Found by an independent test of the core, on real processes. Both came with the credit.

- **Too long.** While one relay was down, a busy shop's offers beyond its credit were never rejected, and blocked its other payments. The 20 s were counted in the offer. A busy channel has its offers made again, and a short wake ends them, so the count began anew.
- **Not long enough.** A relay recalled credit only from a peer that had a link at that instant. So a peer's failover of 0.2 s rejected a payment between two of its own phones.

A peer now counts as able to answer until it has had no link for 20 s, both for an ask and for a recall. A peer can also keep its link and say nothing, so an offer that is made again keeps its count.

It costs a payment that needs a dead peer's credit up to 20 s before its rejection, where that came at once.

Tests: `absent_peers.rs` in `sim/tests/flows/liquidity/covers`.
