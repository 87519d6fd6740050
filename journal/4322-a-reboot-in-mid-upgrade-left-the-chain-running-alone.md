# A reboot in mid-upgrade left the chain running alone

- **Found.** By an independent test of the operator's tools (test-ops-5). A host's units ran 0.6.2 again, and `apply` started the chain but no relay.
- **Cause.** A node that answers was only restarted in turn, which waited for mates that could not talk to it.
- **Fix.** `apply` refuses while a node of a release before 0.7.0 answers, both before the install and after it, and says to stop everything.
- **Test.** `no_upgrade_begins_while_a_node_of_0_6_2_runs`.
