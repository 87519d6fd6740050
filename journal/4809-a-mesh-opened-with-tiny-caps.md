# A mesh opened with tiny caps

It was known from earlier runs (K57). In a large mesh, refusals halved caps down to a thousandth.

**Cause.** In the simulator, a trunk took the one large coin in every block, before it could be split. So the relay refused all other peers.

**Fix.** Coins are split before trunks take them. A refusal changes no cap, and a relay whose coins are busy waits for them. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `trunks_that_open_all_at_once`.
