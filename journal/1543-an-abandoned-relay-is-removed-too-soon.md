# An abandoned relay can be removed before its payers hear their refunds

Found by a tester of the operator's tools. Open.

**How it showed.** With empty disks, the relay had "nothing left" as soon as its last channel had closed, and `remove` passed. A payment that it would have reported as unclaimed at its expiry ended as *elsewhere*. The money came back.

**Cause.** An abandoned relay counts no payments, and a channel that is in no record counts only until it closes.

**Rejected.** Counting the reports until their expiry leaves a payer no time to ask, and a peer chooses that expiry, so it could keep the relay for good.
Counting them until the payer has heard needs a new stored record, and a bound for payers that never wake.

**Test.** `kept_until_its_payers_can_hear`, expected to fail.
