# A wrong guess was not free

[001](001-host-led-updates.md) says that split signatures sent ahead commit the phone to nothing. A review by reading
found that they did, in 0.1.0 too.

A commitment showed its holds only as a sum in the vault. Two states with one number, the same balances and other holds
of the same worth had one txid, so the split of one spent the commitment of the other. A relay could reject an offer, accept the
user's retry, close, and publish the split of the first guess. It then takes the rejected payment with its preimage,
and the wallet looks for its holds in a transaction that never confirms. The test `guesses` does this on the ledger, for either publisher.

| option | verdict |
| --- | --- |
| Stop guessing | Safe, but every update with holds takes a round trip more |
| Guess only when no hold is added | Not safe: the real state may add one, and return another of equal worth |
| The phone stores its guesses, and refuses a state that collides with one | Honest proposals collide too, and a proposal stands until it completes |
| Put the holds' hash in the vault's script | Free on chain, but a penalty is built with no knowledge of the state |
| **An `OP_RETURN` with the holds' hash** | Chosen. 43 virtual bytes, only in a published commitment with holds |

Stored states are signed without it, so it needs a new `ChannelKind`. An old channel makes no guesses, and gets the
new kind at its next splice. What it guessed for its current state under 0.1.0 stays usable until its next update.

## What failed

The first version took the seal's fee of 86 from the reserve with nothing set aside for it, and the fullest commitment then paid under twice
the usual rate. A larger reserve would have changed every funding, so it comes out of the split's budget, which now covers 272 holds and not 274.
