# A faucet's coin with a drawn id

**Left by** journal 4701. 0.7.0 drew the id of a `deposit --faucet` that had none, and only its file knew that id. After a restore, an equal order drew a second coin.

**Fix.** When a wallet tells the diary all its ids, as after its upgrade, it adds each such id and a digest of the id and the terms. They go among the digests of batches, so no format changes.
A phone that is lost before it syncs with this release has told nothing, and its coin is still drawn again.

**Test.** `a_faucets_coin_with_a_drawn_id_is_known_after_a_restore`, now among the wallet's own tests. The one with that name on real processes was wrong:
it stood in for 0.7.0 with `--id`, and an order with an id equals none without, even in the file that made it.
