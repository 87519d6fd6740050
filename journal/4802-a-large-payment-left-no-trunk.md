# A large payment left two relays with no trunk

An independent test of the servers' core found it (CORE-3). After one large payment to a poorer relay, a payment of 100 stuck too.

**Cause.** The large payment was a floor under every new cap, and both relays retired trunks for a successor that was refused.

**Fix.** The peer names the cap that it can match. Small payments get that trunk, and the large one insists on twice its amount. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `a_payment_too_large_for_the_peer` and `a_large_payment_reaches_a_poorer_relay`.
