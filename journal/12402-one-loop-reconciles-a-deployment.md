# One loop makes what runs what is planned

Independent tests of the operator's tools, and of faults that other products have had, found five ways in which a move went wrong.

| Showed | Cause |
| --- | --- |
| A mate's host died between `move-replica` and `apply`. The relay stopped, and stayed down after that host's return | Mates were checked only at planning. The install script stopped the old replica unasked, and the restart of the last mate then waited for a leader that needed that restart |
| A move that was taken back jammed `apply`, `start` and `restart` | The old process still ran on its old ports, so "start" did nothing |
| `fee` stopped a moved replica and started no new one | It shared the install, and not the steps after it |
| A leader could not be moved off a host with no logins | Its mates seemed to have no leader |
| A kill between a node's start and its first coins left it with none until `deploy start` | Only a node that the same command had started got them. Found by reading |

## The design

`apply`, `start`, `replace-site`, `fee`, `withdraw` and `rotate` now share one survey of the hosts and one loop, as etcd's operator has. The loop looks at the nodes, takes the one step that is safe just then, and looks again.
Its steps are to start a node, to retire a process that the plan does not have, and to restart a replica with old seats. The install script stops nothing. `launch`, `bring_up`, `settle`, `introduce_new_replicas` and `Network::without` are gone.

| Question | Choice | What was weighed |
| --- | --- | --- |
| How is a process on old ports told from one that hangs? | By the admin address that each node leaves on its disk | A mark that the install leaves is wrong after a reboot. The nodes of 0.9.0 already leave the address |
| When can a replica be spared in a move? | All others answer, two have stores or one of a pair has, and each is sound or has the planned seats and has had 5 s | A mate with new seats cannot be well while the old process leads, so demanding that all are sound never ends |
| And if the relay has had no leader for 5 s? | Any replica with old seats is restarted | It may be what the others wait for, and it serves nobody |
| Who leads? | Followers are believed | The operator's view misses a moved leader |
| What if a mate's host is dead before anything is installed? | No host is changed | Once the directory lists the new place, callers leave the old process |
| How does the operator get out, if that host stays dead? | Moving the node back restores its old ports and seat, if most of the family's hosts show that the move never left the folder | Otherwise that refusal would block `rotate` and the move of the dead replica |
| What does `fee` do about a planned move? | It carries the plan out | Its directory lists the move anyway |

A moved leader of the chain's pair answers reads for 30 s after it has lost its partner. If it cannot be stopped, the loop stops that partner for 30 s, as the manual already asked of an operator who works by hand.

With no node to change, `fee`, `withdraw` and `rotate` send only the plan, the keys and the directory. They used to upload and install the program at every step.

## Tests

`a_move_waits_while_a_mates_host_is_dead_and_ends_once_that_is_back`, `a_leader_that_only_its_mates_reach_is_not_cut_off_by_a_rotation_and_can_be_moved` and `a_move_that_is_taken_back_and_one_that_a_change_of_fee_meets_are_carried_out_whole`.
The last replaces `a_change_of_fee_carries_out_no_half_of_a_planned_move`, and also asserts that the move is complete.

`the_network_serves_and_apply_reaches_the_plan_whatever_is_killed` draws commands, kills them, and fails hosts before or meanwhile. Its remote shell runs with no privileges and an empty, read-only `/etc`.
It demands no service only while a host is down that failed after the command had taken a node out, and demands it again once that host is back, before any `apply`.

Its first version failed any host alike, and passed on the old code too. Aimed at the mates of the node that changes, it failed on the old code with seed 2, and on the first loop with seed 0.
That loop stopped the old replica before it started the new one. A mate whose host rebooted in between came back with the new seats, and had nobody to ask. The old process now stays until its successor answers.

`has_quorums` took two towers of four for a quorum, so `fee` and `rotate` passed over half of a group. It now asks for the three that a claim needs.

## What stays

Each restart of a mate still pauses its relay for a second or two. A command that is killed in the chain's 30 s, and repeated at once, does not wait again.
