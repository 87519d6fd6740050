# One join for transfers

A restore merged transfers in four places: the reading of the diary, the handler that took it in, the books, and a guess at which lines the file had already. Each result depended on what came first. An independent check of clients' records found a withdrawal that lost its line and was paid again (R1), and one that stayed `elsewhere` though the diary had its end (R3).

**Design.** The diary and the chain now only give facts, and the diary gives all of its transfers at every reading. `phone/books/joining.rs` joins them with the stored rows. A close is known by its channel, and a withdrawal by its id and terms. Any other line is known by its terms, its second, and its rank among its writer's equal lines of that second. The highest stage wins. Of two lines for one close, the one that began first wins, and then the lower amount. What the join adds comes off the one `brought_forward` line. Rows of the last 90 days that a whole diary lacks are written to it again.

**Not built.** The plan was to key deposits by outpoint and fees by txid. That needs new kinds of entry, and lines of 0.7.0 would still need the key above, so all use it. A stored row has no channel, so a finished close is matched by its second, or by its writer's number.

**Tests.** `shuffled_split_and_repeated_sources_give_the_same_rows` tries the join alone. `any_restores_leave_the_transfers_of_a_twin_that_was_never_lost` restores into new files, in place, from old copies and with the towers down. It failed on its first seed before.

**Cost.** The books' format is version 3. A turn that takes a diary in reads all stored transfers.
