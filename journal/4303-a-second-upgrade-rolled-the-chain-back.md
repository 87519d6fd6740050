# A second upgrade rolled the chain back

- **Found.** By an independent test of the operator's tools (OP16). Two disks that were left from a called-off upgrade outvoted the true chain.
- **Cause.** Each `replicate-chain` made a Raft group with the same key, and the stale replicas had a later term.
- **Fix.** Each draws a new key, so the stale disks are refused as another group's. `fetch` keeps the key that the first replica's host has.
- **Test.** `the_disks_of_an_upgrade_that_was_called_off_do_not_join_the_next`.
- **Cost.** `deployment.toml` is now version 4, with an optional `chain_key`.
