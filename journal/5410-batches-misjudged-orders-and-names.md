# Batches misjudged orders and names

An independent test of the connectors found O1 to O3. A row was known by its payee, amount and memo alone. So two orders at one price were twins, one order twice was "paid already", and a repeat could rename a row.
A row's bill now counts too, last in the sort, so that the rows of earlier batches keep their ids. A changed name gets 409.
Tests: `a_batch_with_one_order_twice_is_refused_for_that_cause`, `two_orders_at_one_price_share_a_batch` and `a_batch_with_a_changed_name_is_no_repeat`.
