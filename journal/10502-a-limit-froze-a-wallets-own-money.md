# A limit froze a wallet's own money

**Found by** independent tests of the clients and of the operator's tools.

**How it showed.** A wallet had more than its limit when passes went on, or was suspended. After a drain, a close or a restore it had 0 to spend, and `withdraw` said "too little money" for anything but the whole excess.

**The cause.** A close pays one coin, and a coin went into a channel whole or not at all. Beside an open channel a withdrawal was always a splice, whose one output for the phone is the withdrawal. So the rest of the coin had to fit.

**The fix,** all in the wallet.
- A funding takes in the part of a coin that fits. The rest is change, at the first coin's key, as for any other spend of the wallet's.
- A withdrawal that the channel cannot pay comes from plain coins, as it does for a wallet with no channel. If those do not cover it either, a splice takes them all in, and the balance can only fall.

An open channel takes in a part only once half of the limit is free. Otherwise each small payment would bring a splice, and its fee.

Exempting a wallet's own payout was rejected, as a new relay cannot tell it from any other coin. Splitting the coin first costs a fee, and races with a splice that spends the same coin.

**The tests** are in `sim/tests/flows/passes/coins.rs`.
