# A claim that was level with the quote was raised too late

Bug: new, in [700](700-claims-signed-whole.md)

In a flood just above a claim's own rate, towers added no child until two blocks were left, where the chain assumption takes three.
They waited as long in a window of 1,800. For a lock that the relay has padded, that flood is at twice the usual fee.

An awake payee had the opposite fault: it paid from its lock though its towers might yet pay.

**Fix.** One rule for towers' children, a phone's child and the dear stage. They wait for half the window, or 32 blocks if that is longer, and never into the last three blocks.
A payee with no towers does not wait.

**Tests.** `a_claim_that_is_level_with_the_quote_…`, two.

**Cost.** In a mass stall, children take slots one block sooner.
