# Statements, and a backup of the history

## A line that changes later

The history keeps one row for each payment, and a refund rewrites it. A statement made from those rows adds up, but Monday's closing balance would change on Tuesday, and no longer match the sheet that was printed.

| option | result |
| --- | --- |
| Show each line as it stands now | Past days change |
| A second table with every posting | Doubles the rows, though few lines ever change their worth |
| Keep what a line was worth before it changed | Built. One more read for each write, and a row only for a refund, a lapse or a close that grows |

A line and its changes on one day are shown as one, so a payment that was cancelled at once is a single 0. The opening balance is counted back from the present one, so today's statement reads only today's rows.

A line is dated when the balance changed. Dating it by the time of sale would put an evening's sales on their own day, but that time is the payer's claim, and would change a day that is over. It is a column.

## Memos in a spreadsheet

An apostrophe before `=`, `+`, `-` and `@` stops formulas, but `007` and `1/2` still become a number and a date. So each text cell has the quotes that the command line shows. A spreadsheet that splits at
semicolons would still start a cell inside a memo, so an apostrophe follows each semicolon.

## The backup

Merging a backup into a wallet that is already restored would number the oldest lines last, and needs a rule for which transfers are the same. A restore of a file that has a history already existed, so the backup
starts such a file: the rows, in the transaction that makes it, and the place in the diary at which they end. Lines that could still change are left out and named, so that the diary supplies them.
It has no account, and so nothing that could sign. The cost is that the backup must be at hand when the restore begins.

## Speed

Two wallets with 100,000 real payments each (45 and 75 MB, in memory), with the development build on eight cores of a busy machine. Each command is a whole process.

| command | median ms | slowest ms | runs |
| --- | --- | --- | --- |
| `ticket --qr`; `ticket --png` | 26; 32 | 27; 34 | 10 |
| `accept`; `accepted`; `cancel` | 24; 22; 22 | 25; 23; 23 | 10 |
| `statement` of a day with no lines on or after it | 22 | 23 | 10 |
| `statement --csv` of all 100,000 lines | 1,120 | 1,239 | 3 |
| `backup`, which writes 17 MB | 956 | 975 | 3 |

A statement of a day long past reads all the lines since, so it takes up to as long as the whole one.
