# `pay --id` exited with 0 for a payment that was never made

Bug: commands 5

(a) A payment that a restore had dropped from the outbox is *elsewhere*, and its repeat exited with 0. The command took every stage but
three for success. It now names the three that are one: queued, saved and delivered.

(b) After a restore, a held payment's id was taken with any payee, as a backup did not have the payee. The label that the relay keeps now
seals an 8-byte mark of the payee's payment key too, and a restored payment stores it.

Refusing every repeat after a restore would have needed no format. But a script that takes exit code 1 for "not paid" would then pay
twice. Only a label of 0.4.0 or earlier, which has no mark, is refused so, with its own message. The new labels have a key of their own:
one that was offered before an upgrade and again after it would otherwise seal two texts under one key and nonce.

Tests: `after_a_restore_an_id_still_names_one_payee`, `the_repeat_of_a_payment_that_a_restore_has_dropped_from_the_outbox_fails`.
Cost: 8 bytes in each offer, and a third variant where a stored payment had an `Option`.
