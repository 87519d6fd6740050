# A decimal comma in a row with all its cells

An independent test of the clients found these beside t2-clients-5. `12,25` under `amount,days` paid 12, and `37,5,1200` under `hours,amount,phone` paid 5.
Each takes two slips at once: a decimal comma with no quotes, and a last cell that is left out. Either alone is refused.

Such a row is now refused, with its number and the cause, wherever the file says more:

- A figure in any column has a decimal comma. Before, only the amounts counted.
- The number after the amount is too short for the column "phone" that it stands in.
- The amount could be the decimals of the cell before it, other rows have longer amounts, and the next number is longer than its column has in those rows.

**The rest cannot be fixed.** One payer means 1250.22 and leaves the days out. Another means 1250 for 22 days. Both write `1250,22`, and their files can be equal in every byte.
A reader gives both one answer. The second file is sound and must be paid, so the first is paid 1250. To call 12 too little for 25 days would be a guess at a currency's worth, and would not reach this pair.
The same holds for `7,50,1200` under `hours,amount,bonus` in a file with no other kind of row. A total tells them apart, if the payer gives one.

Tests: `a_decimal_comma_in_the_hours_changes_no_wage` and `sheet::tests::decimal_commas`, where two expected failures show the rest. Cost: a sound file with one of those signs needs a total or quotes.
