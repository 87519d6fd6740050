# Received twice after a restore

Bug: wallet-2 7

A restored file showed as received again what its history had. One lost `VerdictStored` was enough. Letters are checked against the history, but a
backup's claims were not.

They now are, at the next poll. A verdict or the chain's answer may be handled before that poll and end the payment, so the repeat is taken out of the
turn's finished payments and events too. As for letters, a channel that a reorg has undone is exempt.

Tests: `a_restored_file_does_not_receive_again_what_its_history_has`, `…_what_its_relay_had_not_heard_was_shown`.
