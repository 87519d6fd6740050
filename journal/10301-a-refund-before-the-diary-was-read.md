# A restored wallet handed money back before it had read its diary

**Found by** a review of the rules for money, with a trial in the simulator.

**How it showed.** A payee's phone showed *received*, towers stored the page that says so, and the phone was lost. The towers were silent for the first minute of the restore.
The relay's backup had the payment as pending, and the relay showed the payer's refund token. The wallet called the payment lapsed, and handed 200,000 back.

**The cause.** The wallet asked for the whole diary only if the channel had closed before the restore, as it then feared to repay twice. It never asked whether the lost phone had already shown the payment.

**The fix.** A payment that a restore finds pending lapses on a refund token only once every group and each relay with a channel has answered (`Debt::of_restored_claim`).
Until then the verdict is put off, and the money is held back. If pages are lost, the wallet keeps the money, and the line ends as *elsewhere*.
A debt that the lost phone had already shown is repaid as before.

**Tests.** `a_restored_payee_hands_nothing_back_until_it_has_read_its_whole_diary`, which failed with "a payment that was received has lapsed", and `a_restored_payee_hands_nothing_back_if_its_towers_have_lost_pages`.

**Cost.** An honest relay that was out until a refund gets its money later, or not at all if the payee's pages are lost or stay unread for 30 days after the expiry.
