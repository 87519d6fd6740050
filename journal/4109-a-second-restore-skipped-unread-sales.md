# A second restore skipped sales that the first never read (R1)

An independent test of clients' records restored a file twice, the first time with no towers, and an order was paid twice.
The second restore took every line before the file's own volume as known. A received payment is now looked up in the history instead.
Test: `a_file_whose_first_restore_read_no_diary_gets_its_sales_at_the_next`.
