# An order ignored a payment that ended unproved (S1, K14, K15)

Seeds of the simulator had a restored trader collect a second payment for one order.
Either the relay had forgotten the first (4100), or it ended as *elsewhere*, which the order did not count though its money was kept. The order now counts it.
Tests: `a_restored_payee_knows_that_its_order_is_paid_though_no_tower_has_its_page`, and `last_words::losses`.
