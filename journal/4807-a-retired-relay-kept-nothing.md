# A retired relay kept nothing for its notes

An independent test of the operator's tools found it (OP14). After `withdraw all` from a retired relay, a trader missed the notes that she had accepted.

**Cause.** A relay that had ended was taken to pass no payment on.

**Fix.** Only an abandoned relay keeps nothing for what it holds. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `a_withdrawal_leaves_a_retired_relay`.
