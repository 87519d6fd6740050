# A backup made the phone's own commitment look revoked

Bug: wallet-2 3

The backup had only a later state than the one that the lost phone had published. That counted as revoked, revoked as forfeited, and forfeited as paid.
A payer gave the token of a paid hold, and a payee showed a made-up letter as received.

For a side that may be behind, the resolver now calls its own commitment revoked only once the chain has the penalty.

The same lie strands a vault that the lost phone had not swept. **That is not fixed.** The vault's script has a revocation hash, which by R8 follows from
nothing but the lost file, and the commitment does not show it. It takes another script. The wallet now shows that money as stuck, and follows
the close again if a later restore gets the true state. It used to show a finished close that had paid nothing.

Tests: `a_restored_payer_gives_no_token_because_its_own_commitment_looks_revoked`, `a_restored_payee_shows_nothing_as_received_because…`,
`a_vault_that_a_backup_leaves_out_is_shown_as_stuck_and_a_true_backup_frees_it`. `a_restored_wallet_sweeps_the_vault_that_a_backup_leaves_out` is an expected failure.
