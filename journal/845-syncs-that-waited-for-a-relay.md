# Syncs that waited for a relay's word

Bug: the rest of wallet-2 6, and a wait of 100 blocks

No `sync` finished while a payment lacked its verdict: for 30 days if that was withheld or a backup listed old payments, and for 100 blocks after a claim on chain.
Nor did any while a dead earlier relay had yet to confirm a refund token.

A payment that is settled and guarded now holds a sync up only for 30 s after the last claim of that wake. An earlier relay is tried once in each wake for its token.

`is_synced` no longer says that nothing is pending, so the three tests that relied on that now ask the balance too.

Cost: a sync can succeed with a payment *pending*. A backup can still list old ones as that, as the words alone cannot tell them from new ones.

Tests: `a_verdict_that_is_withheld_holds_up`, `old_payments_that_a_backup_lists`, `a_sync_finishes_while_a_claim_with_no_verdict`, `never_confirms_a_refund_token`.
