# A restored copy submitted a cancelled sale

An independent test of deadlines found WAIT-3. A buyer cancelled a sale in notes, and later restored a copy of the file from before that. The copy submitted the sale.
Only the file knew of the cancellation. Now a restore withholds every sale that its file has not sent. A trader who has the code still collects.
Test: `a_restored_copy_submits_no_sale_that_was_cancelled_since`.
