# A deposit stopped at 512 coins

**Found by** an independent test of the limits. With 700 coins at a wallet's address, `deposit` and `restore` exited with 0, and the balance lacked 188 of them.

**The cause.** A look keeps the 512 largest coins, as each is part of every write and anybody can send dust. It told nobody of the rest.

**The fix.** The account stores whether the last look left out coins that are worth a deposit. Once the channel has taken the others in, any sync looks again, so the daemon and apps go on too. `deposit` and `restore` fail while coins are left out, as when a restored wallet has no channel.

**Test.** `a_later_sync_takes_in_the_coins_that_a_look_had_no_place_for`.
