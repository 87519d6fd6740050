# The payee asks for time

**Problem.** The payer chose the cutoff, a day by default, and the trader bore the loss. She got one push, two seconds after the payment.

**Her time is a floor.** It is signed into the invoice's trailer, in blocks. `take_order` gives each payment the longer of the two wishes, so no interface can miss it.
- Refusing a payer who chose less was the other way. One rider's invoice would then stop a payroll, and programs that pass a fixed time would begin to fail.
- A relay cannot enforce it, as it does not see the invoice. So `accept` does: its default margin grows by what she asks beyond a day.
- The bound is the first field of the directory's `later`. A payer applies its own directory's bound, so lowering it works on printed invoices.

**Reminders come at fixed distances from the cutoff.** The first design had them at half and nine tenths of each payment's time. A letter does not record when it came,
so that needed a new field and a second calendar, with two more writes for each payment. Fixed distances read the calendar of expiries that the relay has already:
three range reads in each block, no write, and nothing at all while `wake` is off. A new leader starts 30 blocks before its stored tip, so an outage loses none.

The reason follows from the time left when the post is made, so a repeated post needs no memory either. Only a payee's first cutoff is reminded of: a hundred sales would otherwise send three hundred.
