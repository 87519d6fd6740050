# A refused upgrade left the network down

An independent test of the operator's tools found it (c3-servers-3), as a regression of 6400. One follower of 0.6.2 was down while the last held payment was collected.
After `stop --force` and `replicate-chain`, `apply` refused for that payment, and neither program could start the network.

**Cause.** Each host judged its own disk alone. And `start` asked for the units of the chain's replicas, which only `apply` installs.

**Fix.** Hosts report what their disks hold, and a relay passes if most of its disks hold nothing. A disk is read with its unapplied log, so any majority has every saved change.
An empty or damaged disk does not count. While the hosts have only the chain's single unit, `start` starts that, so a refusal can always be followed by a drain.

**Tests.** `an_upgrade_is_not_refused_for_a_payment_that_only_a_stale_disk_holds`, `after_a_refused_upgrade_start_starts_the_units_that_the_hosts_still_have`.
