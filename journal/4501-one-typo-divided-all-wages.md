# One mistyped cell divided the other wages by 1,000

An independent test against spreadsheets found OUT-1: beside `"12,50"`, the wage `"30,000"` was paid as 30.00. One cell chose the decimal mark for the whole file, and spare zeros were trimmed.
Now a cell that reads both ways is never taken as decimals on another cell's word, and with three decimals or more it is not taken either way. `--decimal-mark` or a `--total` that agrees settles it.
So `25.000` beside `1,250.50` now needs one of those. Tests: `a_slip_is_refused_with_its_row_and_cause` and `with_three_decimals_no_cell_chooses_the_mark_for_another`.
