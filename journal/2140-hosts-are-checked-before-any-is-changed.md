# Hosts are checked before any is changed

**Problem.** `deploy apply` installed things with which its nodes could not start, and the failure often came only at the next
boot. Scripts with a stand-in for systemd showed it for `bury_blocks = 1000`, a root under `/home`, and a name that led to
another host's machine, whose replica the install then removed. Reading the units added a port below 1024, a disk that is a link or
is mounted late, and three towers that each count on half of one disk.

**Options.**

| Option | Verdict |
| --- | --- |
| Check on the operator's machine | Kept for what needs no host: the nodes' own range checks, and the root's path. It cannot see ports or disks. |
| Check in `install.sh` | Dropped on paper. It would repeat the configs' logic in shell, and the first hosts would be changed before the last refuses. |
| Stage on all hosts, let the new program check there, then install | Chosen. It also proves that the program runs on every host. |

Where a unit can be given what it needs, it is, and nothing is refused: a capability for a low port, and its own disk in
`ReadWritePaths` and `RequiresMountsFor`. systemd resolves no link for the latter, so the install adds the link's target.

**Two names for one machine.** `/etc/machine-id` would not do, as cloned machines share it. Each machine keeps its host's name in a file. A machine
that an earlier release installed has none, and there a replica's or the chain's unit tells, as only towers move. For a new machine,
the name in the staged folder is read back once all hosts are staged: a second name has overwritten the first.

**A shared disk.** Dividing the default quota by the number of towers was dropped. Adding a group would then lower a running tower's
quota, perhaps below what it holds, and that closes payees' channels. `apply` refuses, and suggests a value.

**Settings are part of the plan.** [1300](1300-settings-that-were-dropped.md) compared values with the hosts' configs, which cannot tell
an old value from a new one. Now each change to `settings.toml` is a change to the plan, so the marks that find an outdated plan find
outdated settings too, and `fetch` writes the file. A new host has no plan to compare, so `apply` then asks the other hosts.

That removed `fetch`'s refusals, and two tests of them. `a_plan_is_fetched_with_its_settings` replaces `no_plan_is_fetched_without_its_settings`,
and `a_setting_that_was_taken_back_does_not_return_with_a_fetch` replaces `no_plan_is_fetched_with_a_setting_that_was_taken_back`. Both check
the value that a host ends up with.

**Costs.** Three more calls of the remote shell for each host in an `apply`, and one in `start`, `stop` and `restart`.

**Left.** An operator who copies only a newer `deployment.toml` beside an old `settings.toml` has made a change, and `apply` prints it and takes it.
The units have passed `systemd-analyze verify` and run under a stand-in, with a linked disk and port 443. systemd itself has still not started them.
