# The upgrade was refused over a setting that nobody made

- **Found.** By an independent test of the operator's tools (OP2). With the network already stopped, `apply` refused to drop `block_txs` from a tower.
- **Cause.** 0.6.2 wrote that key itself, and `apply` took it for the operator's. Rehearsals skip the check.
- **Fix.** The key counts as no setting.
- **Test.** `a_network_that_is_upgraded_by_the_changelog_pays_a_sleeping_phone`, on hosts that 0.6.2 itself has deployed.
