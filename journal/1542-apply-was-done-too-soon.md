# `apply` said Done with a stale or a halted node

Found by a tester of the operator's tools.

**How it showed.** A node that hung while `apply` looked kept its old directory, and the new one was published. The repeat of an `apply` that had failed on old disks succeeded.

**Cause.** One look sorted the nodes into missing and old. A start does nothing to a node that runs, and only the missing were waited for.

**Fix.** `apply` ends by waiting for all the nodes that it was given, and restarts those that then show an older directory.

**Tests.** `silent_as_apply_looks`, `passes_for_neither_well_nor_empty_nor_down`.

**Costs.** `apply` fails while any of its nodes is unwell, such as a full tower. The files are installed by then, so a `restart` can follow.
