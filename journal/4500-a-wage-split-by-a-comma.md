# A wage of 1,250.50 was paid as 1.00

An independent test of a business's everyday cases found FIELD-1: `worker,INVOICE,1,250.50` under `name,invoice,amount (KES),notes` paid 1.00.
The guard against a split amount looked only at a next column named `name` or `memo`.

`sheet/slips.rs` now asks of every row whether a stray or missing delimiter gives it a second reading. If so, the row is refused, unless its cells fit their columns or a total agrees.
A column's content follows from its heading (`days`, `gross`, `notes`), or else from the other rows.

| option | result |
| --- | --- |
| Refuse any number after the amount | Safe, but `amount,days` is never paid. |
| Refuse only what joins into one number | `1250,22` joins too, and `125,0.50` does not. |
| **Judge both readings against the columns** | Chosen. |

`900,160` under `amount,hours` cannot be told from 900,160, so it needs decimals, quotes or a total. Such a file was paid before.
`12,25` under `amount,days` is byte for byte a sound row, and is paid as 12.

Tests: `a_slip_is_refused_with_its_row_and_cause`, and `no_slip_in_a_row_changes_a_wage`, which puts a delimiter or a quote at every place of a row in 144 layouts, and leaves each cell and delimiter out.
