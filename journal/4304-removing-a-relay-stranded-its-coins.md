# Removing a relay stranded its coins

- **Found.** By an independent test of the operator's tools (OP3). `status` said that the relay had nothing left, and `remove` agreed, with all its coins unspent.
- **Cause.** Only channels, closes and payments were counted.
- **Fix.** `remove` reads the relay's books at the chain's tip, and refuses while anything can be withdrawn, or the last withdrawal is not final. That also covers a relay with over 128 coins. `status` shows the coins.
- **Test.** `a_relay_is_removed_only_without_coins_and_is_then_stopped_with_everything`.
