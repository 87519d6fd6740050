# A lock's offerer pays for it, and a waiver signs one branch

Bugs: relay-2 2 and 6, what journals 470 and 478 left

**How they showed.** A guest with made-up letters had its host pay 246 for each of its locks. A payer copied a waiver from the mempool,
added its preimage, and had a payment called delivered that its payee never got.

**Fix.** A new last `ChannelKind`. The waiver is checked behind an `OP_CODESEPARATOR`, so it signs only the script's tail. Each side's balance pays
246 for each of its published locks, and the host's reserve falls from 1,020,040 to 12,424. Older trunks are replaced as before, and none is opened.
The freed funds also get `ten_merchants_that_each_need_room` paid in time.

**What the sketch missed.** Charging the offerer is not enough. A guest could keep a revoked state with 2,048 locks, pay its balance down to the cap,
and publish: its vault would be 503,808 short. So a lock's cost counts against the cap (R11).

**Tests.** `a_guest_cannot_spend_its_hosts_reserve_on_locks_for_made_up_letters`, `each_side_of_a_trunk_pays_for_its_own_locks`,
`a_trunk_cheater_costs_its_victim_no_more`, `a_waiver_is_no_signature_for_the_preimage`, `a_payer_that_shows_its_own_preimage`,
`a_host_opens_no_trunk_of_an_older_kind`, `a_trunk_of_an_older_kind_is_replaced`.

**Costs.** A small cap holds fewer locks: 2,048 take a cap of 1,007,616 beyond their amounts. A guest now pays for its own locks in a close, as a host always did,
whoever closes. A breach's victim cannot see whose the locks were, and counts their costs as the host's fees.

**Left.** A payer can still show its preimage in any other transaction. A guest that refuses every new trunk keeps its older one, and can make one dear close of it.
A peer can still have a relay pay for the tiny locks that it offers: `by_publishing_its_tiny_locks` is an expected failure.
