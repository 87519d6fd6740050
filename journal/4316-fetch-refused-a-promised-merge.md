# Fetch refused a promised merge

- **Found.** By an independent test of the operator's tools (OP8). One copy had required a feature and another had drained a relay, and neither could run the network.
- **Cause.** The merge undid a fixed list of changes before it compared two directories.
- **Fix.** A plan records a digest of each directory that it has had, leaving out relays' stages. It absorbs any plan whose list is a beginning of its own. Two copies that have both made other changes are still refused.
- **Test.** `a_fetch_merges_a_drain_with_any_other_change`.
- **Cost.** `deployment.toml` has the new key `listings`.
