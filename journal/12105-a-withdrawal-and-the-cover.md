# A withdrawal and the cover

Found by an independent test of the operator's tools, on real processes.

**Coins were promised while they left.** A relay asked what it must keep only as it signed a withdrawal. Until the block, the cover still counted those coins, so a payment of 7,000,000 was saved and could not be delivered. 0.9.0 did the same. A signed withdrawal is now no part of the funds.

**An order that could not be paid ended all credit.** A relay granted none while any order stood, which can be days, so nothing was saved for it in an outage. It now recalls credit only for an order that it could pay once that is back.

Tests: `withdrawals.rs` in `sim/tests/flows/liquidity/covers`. Neither fix has a cost.
