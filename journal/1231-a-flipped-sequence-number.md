# A flipped sequence number hid later blocks

Found by the tester of the servers' fixes, on a real process: with one bit changed in block 5's write, a chain of 50 started at 5.

**Cause.** fjall's checksum leaves a write's number out, and the highest number wins.

**Fix.** The chain refuses journals whose numbers do not rise, or reach 2^63.

**Relays and towers** have no such gap. Since 0.4.0 they write nothing to fjall's journals. In older ones, a write that is out of its order leaves a second mark or stamp, which a start calls damage.

**Tests.** `a_flipped_sequence_number_hides_no_write`. For replicas and towers, `a_flipped_sequence_number_in_an_old_journal_hides_no_write`, which needed no fix.

**Left.** The first write of the oldest journal has none before it. If its number is lowered to that of a table's, and it is in no table yet, fjall skips it. `a_lowered_number_does_not_hide` is an expected failure.
