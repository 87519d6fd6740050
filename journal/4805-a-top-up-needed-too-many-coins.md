# A top-up needed too many coins

An independent test of the servers' core found it (CORE-7). A relay with 100 coins of a million never made room for 40 million.

**Cause.** A funding takes 32 coins, and the relay only ever split them.

**Fix.** When a payee waits for more than one funding can take, the relay joins coins, for one transaction's fee. A top-up's extra shrinks to what is in reach. See [4800](4800-one-plan-for-a-relays-money.md).

**Test.** `a_relay_whose_money_is_in_many_coins`.
