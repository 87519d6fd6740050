# Rows above a payroll's heading

**Found by** an independent test of the clients, as c8.

**How it showed.** A spreadsheet sorted a payroll by name, heading and all. Two of five workers were paid, and the command exited with 0.

**Cause.** A row above the heading counted as a payment only if it had an invoice. One with a phone number was a title.

**Fix.** Once the heading is read, each row above it is judged by the heading's columns. If it has a number under the payees and anything under the amounts, the file is refused. Refusing every row with a figure under the amounts would refuse titles such as `Week,42`, which 0.9.0 takes.

**Test.** `a_row_above_the_heading_is_a_title_only_if_it_could_be_no_payment`.

An independent test of that had dated titles refused, and rows with a comma in the name skipped. A date is now no number, the amount must have a figure, and a whole phone number counts in any column.
