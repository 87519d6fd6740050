# A delivered sale was told as elsewhere

- **Found by** an independent test of clients' records (R8).
- **It showed** as the last event of a sale in notes, after a second restore.
- **Cause.** One volume had the note under two numbers, and only entries of different volumes were merged.
- **Fix.** [The one join](5100-one-join-for-payments.md).
- **Test.** `a_delivered_sale_is_not_told_as_elsewhere`.
