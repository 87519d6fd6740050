# A leave dropped a debt that lay in coins

- **Found.** By an independent test of [entry 5200](5200-money-that-may-go-back-stays.md). A payee closed, got an empty channel, and left within the penalty window. It sent out a refunded payment of 300,000.
- **Cause.** A wallet that is leaving takes no coins in. So when the close paid out, the empty channel counted as all that there was, and the debt was cut to nothing.
- **Fix.** It takes its coins in if its channel cannot pay a debt.
- **Test.** `a_payee_that_leaves_before_its_close_has_paid_out_hands_it_back`.
- **Cost.** One splice. Coins of up to 1,400 in all are not worth one, so a debt that lies only in those is still cut.
