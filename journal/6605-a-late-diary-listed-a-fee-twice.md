# A late diary listed a fee twice

An independent test of restores found it (t3-record-6). A diary that was read during a deposit showed the splice of the wallet itself as that of a lost phone, so the chain proved a fee that the books had too.

The fees in flight now leave the own volume out.

Test: `a_diary_that_is_read_during_a_deposit_lists_its_fee_once`.
