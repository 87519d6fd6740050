# A second look at the office and at payrolls

Real processes showed these faults in the rules of journals 8190 and 8191.

**A backup whose first opening was killed had its tokens on.** It was 0.8.0's, beside the same wallet, and 9 of 13 kills (one at each `fsync`) did it.
The stamp was emptied before the office noted that it was a copy, and an empty stamp fits any file. The stamp now keeps one byte until that note is on the disk.

**Payrolls that paid a wrong wage.** `21,5,1500,32250` under `days,rate,amount,bonus` paid 1500, as only the column just before the amount was looked at. Now all after the invoice are,
if the cells between would fit one column to the left. `37,5,1200 KES` under `hours,amount,phone` paid 5, where 0.8.0 had refused it: bytes were counted for digits.
That row is refused with `--decimal-mark point` too, as in 0.8.0, since a payer who has once needed the option keeps it in a script.

**Sound payrolls that were refused.** `1250,0` is the same wage in both readings, and a unit with no decimals has no second reading. Both are paid again.
A text after the days (`1250,22,Week 1`) settles nothing: `12,25,sick` has the same shape.

**Tests.** The three tests of sound files gave the option to every file, so they no longer showed that any is paid without it. Only files that read two ways now get it.
`no_slip_in_a_row_changes_a_wage` also tries each slip with the option.

**Left: an earlier release's plain copy.** With its stamp, it is in every byte an office that nobody has used since, and 0.8.0's `token remove` wrote nowhere else.
Only turning all tokens off at the upgrade would catch it, and that would stop every till.

**Left: `remove` with another keystore** turns all tokens off. To refuse would leave a leaked token on, if a script ignores the exit code.
