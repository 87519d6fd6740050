# After a refused upgrade, a drain stayed and the chain looked down

Left by 6450 and 6451, which an independent test of the operator's tools found. With 0.6.2 running again, its drain could not be called off. After `replicate-chain`, `status` said that its chain was down.

**Cause.** Only the old program's `apply` ended a drain, and it cannot read a folder that the new one has written. And `status` asked for three replicas, of which the first has the single node's address and another token.

**Fix.** `deploy drain-payments --call-off` gives the replicas their own directory back, and restarts them in turn.
If no replica of the chain answers, and the first refuses its token, `status` asks for the single node. It takes that token from the plan, so `nodes.toml` is unchanged.

**Tests.** `commands/draining.rs`, which also covers the drain itself and the refusal of `stop --force` (6400). Stand-ins answer for the old nodes there.
The same steps were run against 0.6.2 itself, which then took a payment, and was drained again and upgraded.
