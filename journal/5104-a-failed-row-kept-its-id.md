# A failed row kept an id that another phone had paid

- **Found by** an independent test of clients' records (t2-record-6).
- **It showed** as a payment, refund or wage that was paid twice.
- **Cause.** Two phones had each made a payment under one id. The file answered for the id with its own, which had failed.
- **Fix.** The other payment is indexed too, and the id names the one that is likelier to be paid. Its event comes last.
- **Test.** `an_id_that_another_phone_has_paid`.

An independent test of this fix (c2-restore-1) found that the failed payment got an event too, as the other phone's last for that id. It now gets none.
