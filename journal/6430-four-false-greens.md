# Four things that the operator was not told

An independent test of the operator's tools found each of these on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one tower of four down, nobody was paged. | The alerts took two towers for a quorum. | Towers export `tower_witnessed`, and the rules count from that. | "one tower of four is full" in `alerts.test.yml` |
| Towers could not reach each other, and all was well. | A tower reported its mates only until it had first caught up. | It reports the mates with no link. That is a problem in `status`, forbids a `stop`, and fires `TowersApart`. | `a_shut_port_of_a_follower_or_between_towers_is_a_problem_and_forbids_a_stop` |
| Both followers' public ports were shut, and `stop` took the leader away. | Nothing dialled a follower's public port. | Each replica dials its mates' every 2 s. One that no mate reaches is a problem, and gives no slack. | The same, and `a_mate_is_unreached_for_as_long_as_its_port_is_shut` |
| After a reboot in mid-upgrade, `apply` said only "Done" with nodes of 0.7.0. | Nothing compared releases. | Mixed releases are a problem in `status`, and `apply` says that a `restart` is due. | `apply_and_status_say_that_a_restart_is_due_while_a_node_of_0_7_0_runs` |

Links are judged only between nodes that have run for 20 s on the same directory. A firewall that lets the network's own hosts in, and no phone, is still not seen.
