# A half-read diary ended payments as elsewhere

- **Found by** an independent test of clients' records (R2).
- **It showed** as *elsewhere* for finished payments, and a second line later.
- **Cause.** The oldest pages were taken for the last.
- **Fix.** A reading that no tower has finished gives only ends and ids. [The one join](5100-one-join-for-payments.md) does the rest.
- **Test.** `a_half_read_diary_ends_no_finished_payment`.
