# A pinned trunk hid the need for a larger one

An independent test of the servers' core found it (CORE-4). A payee vanished in mid-claim, and another user's payment stuck.

**Cause.** The test for "too large for every trunk" counted a retired trunk, which the router did not use.

**Fix.** Every refusal is kept, and the plan compares it with the router's own room. A pinned trunk also takes what no other can. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `a_retired_trunk_with_a_standing_lock`.
