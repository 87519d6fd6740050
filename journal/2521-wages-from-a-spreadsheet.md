# Wages from a spreadsheet

## A row's id

| it follows from the batch's key and | trouble |
| --- | --- |
| The row's place | A sorted file has other terms under each id. |
| A column of keys | A restored wallet pays everybody again if that column was added, dropped or numbered anew. |
| **The payee, and the row's rank among that payee's** | Chosen. Two rows that are wholly equal are refused, as a pasted row is the likelier cause. |

Each row has eight ids in a run, for `--resend`, and its state is that of the highest one known. Counting up to the first gap would pay twice if a restore lacked an earlier sending.
`--resend` is off because a refunded payee may have had cash since. `--dry-run` makes every check and stores nothing.

`Wallet::pay_all` checks the total once and queues all or none. A loop over `pay` summed the open payments again for each row.

## Units and marks

A spreadsheet saves `25.00` as `25`, so a file must name its unit. `12,500` can be 12.5 with three decimals. Guessing from the delimiter fails for programs that save commas in every country,
and a wrong guess pays a thousand times too much. So another amount in the file must settle it, or `--decimal-mark`.

At first a row with no amount took its request's. A rider could so have set his own wage, in a file whose column was headed "net pay". Every row now needs its own.

Of 125 variants of two files, none was misread. 71 gave the same report, 12 differed only in their rows' numbers, 12 had a changed name, and 30 were refused with the cause.
Among those are amounts such as `1.25E+03`, which a spreadsheet has rounded.

The currency is optional in the directory, so older ones keep their signatures. A running network cannot yet be given one.

## A payroll of 5,000 and a lost machine

Four times a daemon was killed while its rows were being delivered, its wallet deleted and restored, and the file paid again. Three reruns ordered nothing. Before the fourth, the relay had rejected 2,534 rows,
as it still counted the payments of channels that had just closed. The rerun ordered the 2,472 of them whose rejection had not reached the diary. The payee had each row at most once.
But a caller may have paid a rejected key in another way. A rejection used to wait for some other entry's page, and now gets one of its own.
