# A move that was told too soon

Random simulated runs found it: `--cheat relay`, seed 457794071. After eight failed openings, a phone moved and payments to it were refunded.

Such a phone's `Commit` waits for its page. Its forwarding records did not wait, and a relay drops those of a phone that it does not know. The session never sent them again.

They now follow the `Commit`. Test: `an_invoice_follows_a_phone_whose_openings_have_often_failed`.
