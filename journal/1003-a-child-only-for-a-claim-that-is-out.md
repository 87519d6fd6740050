# A child only for a claim that is out

Bug: what 763 left, from the list of known bugs

**How it showed.** A payee that was too late to claim offered a child for a success that might be out. A miner kept it, and mined it once a tower had made that success: a whole payment went as a fee.

**Cause.** The phone could not tell whether the chain had the success, as its answers leave the mempool out.

**Fix.** The chain's refusals do tell. The phone first offers a *probe*: an unsigned child that pays out more than it spends, so no block can hold it. If that is refused for a missing input, no child is sent.
Probes go with every question while the lock stands, from the one that first reads it, and whatever the fee. So a claim that is out is raised no later than before.

**Tests.** `by_keeping_a_late_payees_child`, unmarked. `a_child_that_confirms_late` needed the child that is now withheld, and signs it itself.

**Cost.** No format. About 200 bytes in each question for each such lock.

**Left.** A child for a success that the chain has can be mined after its flood. That is the fee that the payee chose to bid.
