# A dead relay hid the last payments

A review of the design found its lead L3, which is also CONN-1 with a dead relay. Only a relay's backup showed that a diary was cut short, so with that relay silent a restored wallet took every id for free.
Now a silent relay with an open channel is a doubt. `allow-orders` used to end all doubt at once, which let CONN-1 pay 3,000 wages again. It now frees ten single orders, or one batch's listed rows. See [the design](4200-doubts-after-a-restore.md).
Tests: `a_payment_that_only_a_dead_relay_knows_is_in_doubt_until_that_answers` and `no_paid_id_is_free_whatever_is_lost_and_healing_clears_the_doubts`.
