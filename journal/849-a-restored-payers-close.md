# A restored payer's close

Bug: the rest of outages 4

A restored payer stayed *closing* until its tiny holds expired, though all were delivered. It waited to take back each hold that it had no open payment for,
and a relay leaves a tiny one on chain.

It now leaves a hold whose end it has shown itself, as any other wallet does, unless a reorg has undone the close. That has no cost.

Test: `a_restored_payers_close_ends`.
