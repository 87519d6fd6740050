# A backup that costs an update nothing

**Partly overturned** by [2070](2070-a-diary-at-the-towers.md).

## Problem

A lost phone must come back from its words. The plan was an encrypted copy of the wallet, sent to the
relay with each update. By count, the account is about a kilobyte before its holds, and a payment has
four updates on two phones, against a target of 1,800 bytes for each payment in batches of five.

## Options

1. The whole account with each update: roughly half as much again on the phones' links. Not built.
2. Encrypted differences, compacted now and then. The relay's storage grows, and the phone needs a
   second format. Not built.
3. **Chosen.** The relay already has the state, with the phone's signatures on it. It can make the
   phone's whole side of the channel from its own, and the phone checks its own signatures. All that
   is added is a sealed label on each offer, with the payment's id and memo: 16 bytes and their length.

A stored copy would need the towers' word against rollback just the same, so nothing is lost there.

## Traps found by tracing it

- A restored wallet must not finish a pending update before its towers have answered. The relay could
  offer an old state and collect a second signature for a state number whose penalty record is fixed.
- A sealed label proves that a payment was once made, not that it is open. A relay could replay the
  label of a delivered payment, call it refunded in doubt, and get the token. So a restored payment
  counts only if its hold is in a state that the phone signs.
- Deriving all of a channel's keys from a counter would let an old copy of the wallet reuse revocation
  secrets. Deriving them from a random value would lose the payout of a channel that the relay has
  forgotten. The payout key comes from the counter, and everything else from both.

## What the tracing missed

A review with a lying relay then robbed a restored wallet in six ways, all now closed and tested. The
phone's signature does not cover its own revocation hash, so a salt from a dropped request sent it to
ask towers under a name that they had never seen. A label could be replayed as a new proposal, and
needed binding to a channel and state. A letter proved nothing without its preimage. The lesson: each
field of a backup needs its own proof, and the state's signatures cover fewer than they seem to.
