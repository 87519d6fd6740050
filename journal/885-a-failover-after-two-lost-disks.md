# A replica that lagged took two lost disks for a failover

Bug: K20; what [508](508-two-emptied-replicas.md) left

Two replicas committed a delivery without the third. One then came back empty, and one with an old disk. The third had run all along, so it
led without waiting for witnesses, and refunded the payment before any had shown the relay up.

A replica now forgets which terms it has seen served whenever it meets a new run of another, until it hears a leader or commits as one.
If it is elected before that, the relay waits for its witnesses, as after a start of all three, and halts on their proof.

Test: `a_replica_that_lagged_serves_nobody_beside_an_empty_and_an_old_disk`.

The replicas alone cannot refuse to go on: to them it is one lost disk and one crash, which they must survive. So the commits are still lost, and
`a_replica_that_lagged_does_not_lead_an_emptied_one_…` is still expected to fail. A leader that was paused through all of it, and is never
deposed, also finds out only from its witnesses' new links.

Cost: a failover waits for witnesses if a replica restarts before its election has ended.
