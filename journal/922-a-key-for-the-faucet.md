# One request denied new relays their funds

Bug: transport 2, what 519 and 593 left

**Fix.** A chain may have a `faucet_key`, and then keeps a thirty-second of all money for requests that it signs. Those also get what is kept for small grants. `up` and `deploy` derive the key from the
cluster's secret, and sign. A repeated request makes no new coins, so a replay gains nothing.

**Dropped on paper.** A limit for each request passes the old test, and a stranger only asks again.

**Tests.** `a_stranger_cannot_deny_a_new_relay_the_faucet` drove a bare ledger, where nobody differs from a stranger. It now drives a server with a key, and its stranger asks until it is refused.
`a_cluster_starts_again_after_someone…` now adds a relay too.

**Costs.** A request and an optional key in the config. Nothing new is stored.

**Left.** A stranger can still leave wallets only small grants, and with 1.3 million requests none. A chain whose config has no key is as before: `deploy apply` adds it, and the folder of an earlier `up` keeps its config.
