# Spent trunks filled every place

An independent test of the servers' core found it (CORE-2). Two rich relays stopped paying each other, with 32 spent trunks open.

**Cause.** The receiver retired a drained trunk only if that one trunk had twice all that it held for the peer.

**Fix.** It counts what its other trunks can send. Beyond 24 the emptiest goes, and the last eight places are for payees that wait. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `spent_trunks_make_way`.
