# An idle relay opened and closed trunks

An independent test of the servers' core found it (CORE-5). An idle relay paid about 225 in chain fees in each block.

**Cause.** A short relay retired a trunk and opened one as large, and that opening made it short again.

**Fix.** A short relay sizes a trunk by the need, and no opening of a trunk makes it short. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `an_idle_relay_that_holds_most`.
