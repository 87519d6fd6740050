# A wrong total was passed over

An independent test of the connectors found CONN-12: a row "Total" with its figure in another column was not checked, nor was one that an open quote had taken in.
The check was skipped for an empty cell, and the CSV reader closes a quote at the end of the file without a word. Both are now refused with their row.
Test: `a_slip_is_refused_with_its_row_and_cause`.
