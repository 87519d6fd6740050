# Damage costs a tower only the records that it touches

The salvage of a damaged store read it with the code of a sound one. That code trusts lists, indexes and the order of the log, so damage to any of them hid records that were whole
([4002](4002-one-bit-dropped-a-whole-store.md), [4003](4003-one-bit-dropped-the-rest-of-the-log.md)).

**The rule.** A salvage trusts only checksums. It reads every whole block of a table and every sound sector of the log, and needs no other row to use a record.

| What is damaged | What finds the records |
| --- | --- |
| A table's index, metadata or end | A pass over the file, by each block's own checksum |
| A record of the log | Later records by their numbers, and its own sound sectors by the shape of the keys |
| A shelf's row | The ticket's row, which also has the tag |
| Both rows | Nothing. The shelf is *nameless*, and every close tries its record for that state |

The strides and the skipped tags that stepped over damage are deleted, as no read fails now. Diaries and claim records with no key were never salvaged, and are now.
A tower that cannot set a damaged store aside, as its disk takes no writes, used to reopen it at each read of the damage. It now watches from an empty store, and looks records up in the damaged one.

**Options.** Opening the archive without the three reads that failed would have passed the first script. A flip in a table's index or in a block of shelves would still have cost whole records.
Nameless records could be copied under a dummy tag, but no close would ever let them go. So they stay in `salvaged-N`, which the operator deletes once the mates have refilled the tower.

A fragment of the log has no mark where a change begins, and a stored value could be made to look like changes. So fragments only add keys that are otherwise absent.

**Cost.** A salvage reads each record twice. While a `salvaged-N` exists, each start reads its shelves' rows in the background. Each nameless shelf costs two reads at every close, so only a store's latest 1,024 are tried.

**Test.** `a_flipped_bit_in_any_block_costs_only_the_records_in_that_block`, and `a_diary_is_salvaged_too`.
