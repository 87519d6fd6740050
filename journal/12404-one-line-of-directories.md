# One line of directories

An independent test of the operator's tools applied an old copy of the folder to a host that had missed a change of fee. Its directory had a higher serial, spread from that host, and undid the fee. Both folders were then refused.
It also found that a replica of the chain which had missed a change handed out its old directory once it led.

**Causes.** Only the named hosts were asked. Nodes compared serials alone. The chain's leader read its own host's file.

**Fix.**

1. Every `apply` asks all hosts that answer, and they all get the plan before any gets its directory. So a fork takes two operators who reach no host in common.
2. A directory names the 16 before it, by serial and four bytes of digest. A node refuses one that names another directory in the place of its own, and a relay's leader does not serve on a file that has parted from what was committed.
3. The chain's leader commits the directory, and `deploy` waits for that.
4. `fetch --key` signs a directory that names both lines. Fees and the policy are those that most hosts have, as a change that was confirmed has reached most. A relay that the other copy has placed elsewhere gives way if it has never served.

| Question | Choice | What was weighed |
| --- | --- | --- |
| Name only the last directory? | The last 16 | A node that was down has missed several, and a rotation takes three |
| Name them all? | No | Every phone downloads them. A node that is further behind takes any later directory, as before, and the hosts still refuse the folder |
| Does a new authority have to follow the line? | No | The old key's thief could then keep it out |
| Do phones refuse a fork? | No | They get directories from nodes, and should end on whichever goes on |

**Tests.** `an_outdated_plan_is_refused_for_a_host_that_has_missed_the_same_change`, `neither_an_old_file_nor_a_fork_takes_the_place_of_the_directory_that_nodes_have`, `a_fetch_keeps_the_policy_that_most_hosts_have_beside_the_relay_of_a_longer_fork`, and `a_fetch_settles_on_one_of_two_relays_with_the_same_number`, which was expected to fail.
The tests of `fetch` now make their forks while only one host answers, as `apply` refuses to make one otherwise.

**Cost.** Up to 130 bytes in a deployment's directory, and version 5 of `deployment.toml`.

**Left.** Two copies that have each added, moved, rotated or withdrawn something else still cannot be merged. Nodes may hold data under either.
