# A payee was paid twice after `abandon`

**Found by** an independent test of the fix in [10702](10702-an-abandoned-relay-kept-its-locks.md).

**How it showed.** A payee's wake was cut in mid-claim, and her next settled the claim while the payer's relay was down. Her relay came back on old disks and was abandoned.
She closed with the 25,000, and the payment followed her to her next relay, where she collected it again. That was so for 24 of 38 payees.

**The cause.** Her wallet declines a repeat only if it knows that a relay has had the preimage. It learnt that from `Revealed`, which the cut had lost, and not from the settled state.

**Why declining is not enough.** The payer's relay has never heard of the claim, so it would refund the payer while she keeps the money. That was the answer of 0.9.0.

**The fix.**

- A settled update, or a close that the relay's own state has paid, proves that the relay had the preimage. The first reaches the diary, so a restored wallet knows it too. The second serves files of 0.9.0.
- With its refusal of such a letter, the wallet sends `Kept` with the preimage. Her new relay stores that, and repeats `Claimed` until the payer's relay answers.
  That relay already takes a claim on a held payment, as after a reorg. It records the delivery and pays her new relay, which credits her nothing.

The preimage has a field of its own in the letter. A greeting usually has the letter in a blank draft, and a preimage in the usual field would have made that whole state count as revealed.

**Test.** `a_payment_that_the_abandoned_relay_had_paid_is_delivered_and_not_paid_again`, also with a restore after her close. Without the fix she gained 399,155 of 200,000.

**Cost.** None for other payments. The abandoned relay still loses the amount, and her new relay now gains it. A relay of 0.9.0 skips `Kept`, and the payer is then refunded as before.
Her line stays *elsewhere*, as it has ended before the verdict. An app of 0.9.0 still collects twice.
