# A forfeit proved any payment

Bug: wallet-2 3, a further case

An old image of a phone publishes a revoked state, and its relay takes the penalty. At a restore, that penalty proved whatever the backup listed. The wallet
gave the token of a paid hold, with which the relay took 200,000 from a payee that had cheated nobody. It also showed a made-up letter as received.

A restored wallet now needs its own receipt after a penalty, whichever side has suffered it. Without one the payment ends as *elsewhere*.

Tests: `a_restored_payer_that_has_forfeited_its_channel_gives_no_token_for_a_paid_hold`, `a_restored_payee_that_has_forfeited_its_channel_receives_no_made_up_letter`.
