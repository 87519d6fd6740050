# A top-up from a coin that was not final

The promise check found PC7, which is K38. A reorg of one block replaced what had made the relay's only coin in a splice. Only a close could then end that splice.

A relay now takes final coins first, and puts one among any that are not. It can call the splice off by spending that one. It uses only new coins if no final one is free, as a refusal would fail deposits at a poor relay.

Test: `a_reorg_of_one_block_voids_its_relays_newest_coin`. The tests of the close itself now need a reorg of two blocks.
