# A `leave` that was called off took later coins

A lead of a tester of the clients, proved on real processes.

**How it showed.** A wallet with no channel had stored a `leave` and signed nothing. A `deposit` called it off, which says "Coins that come to this address stay". Then 50,000 came, a `withdraw` was refused, and the next sync sent them to the leave's address.

**Cause.** What [1102](1102-a-deposit-after-a-cut-leave.md) left: the payout still stands, and takes every coin that the wallet knows of. `withdraw` and `restore` look for coins first.

**Fix.** While such a payout stands, a look keeps no coins from the address. The first look after it finds them.

**Test.** `called_off_before_it_has_signed_takes_no_later_coins`.

**Costs.** Those coins are in no balance until the payout is over.
