# An old list of nodes was trusted

Found by the tester of the operator's tools, on real processes.

With a `nodes.toml` from before `add-relay`, `payment` called the new relay stopped, and `status` said that all was well while it was dead.

**Cause.** Any peer that the list lacked counted as removed.

**Fix.** A leader's status says whether its directory has each peer serving. One that does, and that the list lacks, is a problem in `status`, and makes `payment` exit with 2.

**Dropped on paper.** Judging by the peer's link or trunks: a dead relay has no link, and a removed one keeps its link until the next `apply`.

**Test.** `a_list_of_nodes_that_lacks_a_serving_relay_is_not_trusted`.

**Costs.** One more field in the admin interface's answers, and one in `payment --json`.
