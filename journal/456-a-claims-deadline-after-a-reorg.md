# A claim's deadline after a reorg

Bug: relay-1 5

A payee's commitment was in the block of its deadline, and a reorg dropped that block. The relay had let the deadline pass and never closed,
so the payer was refunded and the payee claimed afterwards.

The trial fix set the deadline again in the rewind. Instead, every look at a close that is not on chain now takes the deadline from the
channel's states, so it does not matter what took the commitment away. Trunks already did so at each block.

Test: `a_reorg_of_one_block_does_not_switch_a_claims_deadline_off`. It costs nothing.
