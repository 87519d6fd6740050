# A restored payee handed back what it had received

Found by the simulator, in `--cheat relay` seed 1801000467. A payee took a claim lock on chain, showed the payment as received, and was lost before a page said so.
The restored wallet had the payment as pending. Its relay, which was the payer too, showed the refund token, and the wallet handed 40,000 back.

A claim that is final by the expiry proves a delivery (R5), but a token that came before the claim was buried outweighed it. A restored wallet now puts such a verdict off until the close is over.
By then a timely claim is received. The cost is that a true refund of a late claim is shown only then. Test: `a_restored_payee_keeps_what_the_chain_has_paid_it_in_time`.

Still open, if the claim was settled in the channel: `a_restored_payee_keeps_what_it_had_received_with_no_page`. The restored wallet then reads the same as when an honest relay was down from mid-claim until the refund.
Showing *received* only once towers have its page would end it, for one more round trip in every payment. That was not tried.
