# A withdrawal to the wallet's own address comes back as a deposit

Bug: commands 16

With no channel, such a withdrawal added a line `reversed +5,000`. The books take only a rise of the coins at the address for a deposit,
and here the coins that paid for it went in the same turn. They now also count what a withdrawal of that turn paid to the address.

Its test is `a_withdrawal_to_the_wallets_own_address_…` in `leaving`. It costs nothing.
