# One stale witness vouched for old disks

K121, from the project's own tests. A relay whose disks were all old refunded a payment that it had delivered.

**Cause.** The relay served one second after any witness had shown an edition, though that one had been down for all that the disks lacked. It also served if every witness had answered with none.

**Fix.** It waits until half of its witnesses agree with its disks, or all have answered. If none has an edition and it has a payment's record, it waits for its operator's file `disks-are-latest`, and a phone can show it up meanwhile.
A relay that has no such record goes on, as a new network's first edition can be lost in a power cut.

**Tests.** `a_witness_that_was_down_does_not_vouch_for_old_disks` and `a_witness_with_an_empty_disk_does_not_vouch_for_old_ones` were expected failures.
`a_relay_whose_witnesses_have_all_lost_their_disks_waits_for_its_operators_word` runs real processes.

**Cost.** After all its replicas have restarted, a relay neither serves nor publishes while over half of the towers and other relays are silent.

**What is left.** If the witnesses are put back to the same moment as the relay, every server has what it would have after an outage from that moment. Only the payee's phone knows better.
A relay that waited for that phone would refund nothing by its expiry after any outage.
