# An heir's invoice named the wrong relay

Bug: commands 13

Between `heir` and `inherit` a wallet does not know its relay, and its invoice named relay-0. Payments to it were refunded for good.
The command and the bindings now refuse to give one until `inherit`.

Tests: `a_handover_that_is_killed_at_every_step_leaves_one_writer_with_everything`, `test_a_wallet_moves_to_a_new_phone_with_its_history`.
