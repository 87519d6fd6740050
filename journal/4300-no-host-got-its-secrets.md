# No host got its secrets

- **Found.** By an independent test of the operator's tools (OP1). After `deploy apply` on real hosts only the chain ran, also after an upgrade.
- **Cause.** The archive for a host lacked `secrets`, and the install passed over the missing folder. The tests' stand-in for a host never started a node.
- **Fix.** One list names the folders that are written and sent. A host's check loads each node's secrets before any host is changed. New stand-ins in `crates/cli/tests/host` start each unit with its own commands, user and credential. They have none of systemd's sandbox.
- **Test.** `a_network_that_is_deployed_by_the_manual_pays_a_sleeping_phone`.
