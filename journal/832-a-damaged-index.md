# A damaged index

Bug: K26

SQLite's indexes have no checksum, and one that hid an order's id had the order paid again. Payments, withdrawals and unreported orders that the index does not find
are now looked for in the table. A writer also loads its open payments from the table.

Cost: up to three reads of the whole history for each new order, and one at each opening to write. Comparing counts was rejected, as it misses a changed key.

Test: `a_damaged_index_does_not_hide_an_orders_id`.
