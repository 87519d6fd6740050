# A payroll that reads two ways is refused

`12,25` under `amount,days` paid 12 (L3). Journal 6503 held that the sound twin must be paid. It need only be payable.
Such a row now refuses the whole file, unless quotes, a total or `--decimal-mark point` settle it. The guesses from other rows' commas and digits are gone.

**Cost.** A comma-separated file with whole wages beside a number of one or two digits needs that option. Three tests of sound files now give it:
`small_wages_beside_other_numbers_are_paid`, `other_columns_of_numbers_are_no_cause_for_doubt`, and the sound half of `no_slip_in_a_row_changes_a_wage`.

A total with no unit takes the one that all rows share (F8). A failed row that can never be paid again is reported with its `obstacle`, and a resend pays the rest (F7).
