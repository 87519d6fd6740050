# `deploy stop --force` and a host with no nodes

Bug: new, from the fixes for commands 19 and chain 9

The search for leftovers asked hosts that no other check had seen. A dead one made `stop --force` fail with nothing stopped. Another network's
host, added by mistake and with the same root, had its nodes stopped, and could never be forgotten.

**Fix.** A host is first checked to be this network's. One that fails is named and skipped.

**Tests.** `a_dead_host_with_no_nodes_…` and `another_networks_host_that_was_added_by_mistake_…`, with a stand-in for ssh.
