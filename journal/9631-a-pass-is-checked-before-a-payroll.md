# A pass is checked before a payroll, and three other answers

**A payroll that crossed the day's limit was paid in part,** as the relay judges each offer by itself. The wallet knows the limit, but hears what it has spent only when a link begins.

| option | finding |
| --- | --- |
| Use the figure as it is | A daemon's link can be days old, so it would refuse good payrolls and pass bad ones. A command's figure lacks the outbox that the same link has just sent |
| Add each saved payment in the wallet | It never learns that an hour has left the day, and counts an offer twice whose answer was lost |
| Have the relay tell it after each payment | A message more for each payment, on the main path |
| Dial again before a batch (chosen) | One more wake for each batch, and only with passes on. No message and no stored field changes |

If that wake fails, or a dry run has no link, only the outbox and the rows count against the whole limit. Payments that another program makes at the same moment can still take the room, and the relay then rejects the last rows.
A row over the limit for one payment now refuses the batch too. Under `--resend` it is passed over, as an expired order is.

**A finished batch needed the registrar,** as a row's id follows from its payee. The office has the ids, and the history has each one's number and payee, so a repeat takes them from there.
That holds only if every row was sent. `--resend` still asks the registrar. At first it recalled nothing, so one removed number, even of a row that was paid, refused the whole batch.
Now a number that has left its wallet only bars its own row.

**A suspended wallet's purse** had its reason only in a passing event. The error and the HTTP answer had none, and `pay --from-purse` advised to fill it. `Phone` now checks the pass, and the state machine is as it was.

**A support code** is the one run of 16 digits among the words, in any script that numbers take. Two such runs are refused.
