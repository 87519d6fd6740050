# Two payments with one id

Bug: wallet-1 8

A restored wallet paid under an id, and a relay that had been down then brought the lost phone's payment with that id. The store took the two for one,
and the next start lacked an open payment.

A row is now replaced only by a payment with its hash. The other is stored with no id in the index, so the id goes on naming the order that this file took.
It costs one more indexed lookup for each write of a sent payment, and no change of format.

Tests: `a_payment_from_a_late_backup_does_not_overwrite_another_with_its_id`, `an_id_stays_with_its_first_payment_which_a_restore_may_number_afresh`.
