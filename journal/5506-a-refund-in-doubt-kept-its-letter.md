# A refund in doubt kept its letter

A review of the known issues gave K81 its test. A payment that was refunded early and in doubt kept its letter until the cutoff, and its payee's `sync` never finished.

The payer's relay left the letter alone, as it might need a verdict. But a relay releases only a letter that it has not paid for. So the payer's relay now answers such a release with the refund.

Test: `an_early_refund_in_doubt_does_not_hold_up_its_payees_sync`.
