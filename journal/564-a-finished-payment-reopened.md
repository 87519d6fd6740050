# A backup reopened a finished payment

Bug: wallet-2 7, for payments that were sent

A relay gave a restored file an old state, and listed a payment that its history had as delivered. The row was taken for a new payment, and ended as *elsewhere*.
A repeat of its id then advised to ask the payee and pay anew.

Before each poll the driver now compares what a backup has brought with the history, by id and hash. What is delivered or refunded there is dropped, with its events.
It is a call of its own, `decline_ended_orders`, so that programs which call `poll` still build.

Test: `a_restored_file_does_not_reopen_a_payment_that_it_has_finished`.
