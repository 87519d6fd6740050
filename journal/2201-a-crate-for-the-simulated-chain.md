# A crate for the simulated chain

A wallet needed `chain` for its client, and so built the whole simulated chain: fjall, hyper, rayon and the consensus library.
It needed `disk` for one function.

`chain` now keeps the blocks, the limits that a client checks before it sends, the protocol and the clients. `simchain` has the ledger
and its server. `sync_path` has moved to `wire`, which already reads configs for phones and servers alike.
`cargo tree -p tallyfern-wallet -e normal` lists 119 crates, where it listed 183. `.ci/layers` asserts that the four stay out.

A feature of `chain` would have saved the move. But Cargo unifies features across a workspace, so no build here would have shown a leak.

`deploy` still depends on `simchain`, as it writes and checks the chain's config. It depends on no test rig.

The simulator's digest was not compared across this move. It changes imports and visibility only.
