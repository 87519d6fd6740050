# A full group kept the directory back

Found by a tester of the fixes of the operator's tools. The fix of [1542](1542-apply-was-done-too-soon.md) had brought it.

**How it showed.** While a full group was being replaced, every `apply` failed and `directory.toml` stayed as it was. 0.6.1 published it at a repeat.

**Cause.** `apply` published only once all nodes were well, and a full group is unwell until it is removed.

**Fix.** An `apply` of all nodes that fails in its last wait looks once more. It publishes if every node answers, each on the new directory, and the relays have their trunks. It still fails, and names who is unwell.

**Test.** `apply_publishes_the_directory_beside_a_full_group`. The tester's script, with one `apply` for each step, publishes each serial, and payments resume.

**Costs.** Each such `apply` waits out its `--wait` first.

**Still open, and as in 0.6.1.** `apply` restarts no tower of a full group, though the group gives no quorum anyway (`a_tower_of_a_full_group_can_be_restarted`).
A fix must loosen both the guard before a restart and the wait after it, and a full tower still punishes, so one at a time must still hold. That was too much for a last change.
The manual now gives the steps that work.
