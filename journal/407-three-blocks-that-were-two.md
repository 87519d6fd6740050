# Three blocks to spare were two

Bug: transactions 5

On a lock that was published after its timeout, the payee claimed one block too late to outlast a reorg of one block.

**Cause.** The wallet counted to the end of the window by itself, and the last safe block is one before.

**Fix.** It takes the deadline from the resolver, which has it from the lock's script.

**Test.** `a_payee_has_three_blocks_before_the_end_of_the_window`.

**Cost.** One block.
