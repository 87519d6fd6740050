# A denied claim that lapsed

Bug: new, found by the relay that signs (760), seed 94100250. It stays open, and costs nobody money.

A relay paid a claim, gave no verdict, and closed. It then said that it knew of no such claim, so the payment ended as *elsewhere*, with its money kept. It offered the letter again
in the next channel, dropped the claim record, and timed that lock out while the payee slept. The payment was shown as *lapsed*, though the payer had paid and the payee had the money.

**Cause.** A letter is declined only if the history has it as *received*. The second claim knows nothing of the first.

**Why no fix was built.** None was tried. To decline such a letter would also refuse an honest relay that offers a payment again after a claim that came to nothing.
A fix must tell the two apart by whether the first claim was paid.

**Test.** `denied_claims`, as an expected failure. The seed still fails.

**Seen in the same sweep.** Seed 94100002 fails `phone loses` by 189, and passed before the judge stopped counting spends that lead to no coin of the phone's. A payer closed with hundreds of
holds of 2, which all went to their split's fee, as they must once the reserve's share is used up. Their outputs were 0, so the judge allowed nothing for that split. The judge was left as it is.
