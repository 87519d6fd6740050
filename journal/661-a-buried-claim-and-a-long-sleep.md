# A buried claim ended as elsewhere after a long sleep

Bug: new, from the fix of K18 (566)

A payee claimed on chain, its relay never came back, and it moved to another. It slept for 30 days before the claim was 100 blocks deep. When it woke,
towers gave the height before the chain answered. The wait for a verdict was over by that height, so a payment that the chain proved ended as *elsewhere*.
The money was right.

That wait now ends only once the payment's close has been followed to its end.

Test: `a_claim_with_no_verdict_is_received_though_its_payee_sleeps_for_30_days`. Its first versions passed without the fix: the payee's next channel was with
the dead relay too, so it asked no tower.

Cost: a payment with no verdict for 30 days stays pending while its channel is still paying out.
