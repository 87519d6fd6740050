# A paid row held up a payroll

**Found by** independent tests of the clients and of other products' field reports, as c5 and f5. K74 was known.

**How it showed.** A payroll by numbers went in two parts. Between them a paid worker's number changed hands or was removed. Every repeat was then refused, and a new key would have paid rows twice. A paid worker's new name stopped `--resend` likewise. After a restore, a single repeated payment to such a number failed, though the first stood.

**Cause.** A row's id follows from its payee's key, which each repeat took from the registrar unless all rows had been sent. A restored line has only a mark of that key. Any fault of any row refused the whole file.

**Fix.** The office keeps each row's number with the payment key that it stood for. A repeat takes its payees from there, and asks the registrar only about rows that it may send. `batches/sending.rs` is the one place that judges a row, and it passes over one that was sent. Only a batch that is not yet recorded is refused for a row. Later, the row gets an obstacle. For a record of 0.9.0 the wallet's lines give the payees. An independent test of that showed that an unsent row has no line. If the wallet that now has its number has no such id, the row is known by its name, amount and memo, and gets an obstacle.

A single payment is recalled by the number on its line. If the key is gone, its invoice has a key that nobody can pay, and only the other terms are compared. A `--name` must fit the one on the line, where any passed.

With no office, a changed number still looks like a changed file, and the repeat is refused. The refusal now names the rows that have no payment under the key.

**Not taken.** Ids that follow from the number would need no office. But the batches of 0.9.0 keep their ids, and a restored wallet that guessed the wrong kind would pay twice. An unsent row does not go to its number's new wallet, as its id stands for the old one.

**Tests.** `market/payrolls.rs`. The scripts of c5 and f5 pass.
