# A forgotten host kept its tower

Bug: chain 9

`move-tower`, `forget-host` and `apply` left two towers running with one key. `forget-host` looked at the plan, and not at the host.

It now asks the host, and refuses while that has a node which the plan has moved or removed. A host that does not answer is still forgotten,
as that is how a dead one is dropped. If it comes back, its tower must be stopped by hand.

Test: `a_host_is_not_forgotten_while_a_tower_that_has_moved_still_runs_there`.
