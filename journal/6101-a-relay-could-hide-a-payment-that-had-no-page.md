# A relay could hide a payment that had no page

A review of the diary's design found that a lying relay could leave such a payment out of its backup, so that its id was paid again.

**Cause.** The restore compared only sums. An equal receipt, or the label of any old payment, made them fit. A hold one update past the diary, and an old state in the backup, raised no doubt at all.

**Fix.** `records/trail.rs`. The backup cannot do without the phone's signature, so the evidence goes into that, as BIP 340's auxiliary data. The restore finds the note by signing again.
It names the last update that settled a payment with no page, and receipts lead back from there. A standing hold needs a label, and a published state must be one that the backup gave.

**Options.** A message with each signature costs bytes in every update, and a relay could pass its absence off as an older phone's. A running digest needs room in every page with a state.
A doubt for any backup that is two updates ahead would stop honest restores for good. A phone that waited for its page before it signed would hold up collecting.

**Cost.** None while pages keep up. Otherwise one receipt for each such payment, and a second signing in each update. A restore tries up to 2,048 states. If it cannot read a note, it doubts.
A phone of 0.7.0 leaves no note. A splice begins a new trail, so its page excuses no gap while the old trail has payments with no page.

**Tests.** `a_relay_cannot_hide_a_payment_with_no_page`, `doubts::lies`.
