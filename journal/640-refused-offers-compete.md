# Refused offers compete for the next block

Bug: new, from the fix for replacement cycling (592)

A relay leaves a pin that costs more than the lock. A payee could undo its pin after the expiry by its own replaced claim, and never pay for it.
The same trick served against a trunk's timeout, and a tower's penalty or claim.

**Cause.** A rival's price kept an offer out of the mempool, and so out of the block, though nothing made the cheat pay that price.

**Fix.** A valid offer that is refused as too cheap, for a full mempool, or for too many replacements, competes for the next block at its own rate.
Nodes offer once a block, so a rival now keeps a spend out only by being mined. These offers have a bound of their own, or they would use up the
room for replacements. They last one block, so that an old refused bid does not confirm much later.

Dropped on paper: *mine a replaced transaction only once its rival has left the mempool.* The cheat then spends its pin's parent elsewhere
after the expiry, and a pin that no block takes keeps a replaced honest spend out again. The first of these is now a test.

**Tests.** In the simulator `…gains_nothing_by_a_pin…` (claim locks and trunk locks, undone in both ways) and `a_huge_pin_and_a_flood…`; the tower's
`a_pin_that_is_too_dear…`; the chain's `pins::`. This is no rule of Bitcoin's and mends nothing in the channel. So every test of a buy-out
now runs on a ledger that forgets, where the pin that a miner undoes is an expected failure.

**Costs.** Up to three times the mempool's memory, where it was twice. A refused offer's scripts are checked, in each block in which it is made.

**Left.** A cheat that fills the room for refused offers, 300 MiB by default, before the honest offer in every block, makes pins stand again.
Using up the replacements alone (591) no longer keeps a spend out; using up both does, and is an expected failure. No bound was found that
a cheat cannot fill for nothing: its offers can all conflict with one coin of its own, so neither rate nor age tells them from the honest one.
