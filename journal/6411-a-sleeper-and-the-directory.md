# A sleeper found no directory, or took a forged one

K59 and K94, from the project's own notes. If every relay and tower that a phone knew was replaced while it slept, it was not paid until its user gave it a directory.
And the thief of a replaced signing key, with one server on its side, could give such a phone a directory with its own towers and fees.

**Cause.** Only relays and towers handed the directory out. A design review called both unfixable, but one server is never replaced and is already trusted: the chain's node.

**Fix.** The chain serves the directory from its host's file. A phone asks it when three sources in a row are silent. It also asks before it takes any directory from a relay or a tower.
The chain then sends its own only if that has another signer, and the phone takes that first. The existing rule then refuses the thief's.

Meanwhile the phone holds back the frames of that link. A first attempt held back only the directory: a payment to a new relay was then rejected, and a restore missed that relay.

**Tests.** `the_thief_of_a_replaced_authority_does_not_mislead_a_phone_that_has_slept_since`. `a_sleeper_is_paid_after_all_its_relays_and_towers_are_replaced` no longer hands the wallet a directory.

**Cost.** After each new directory, each phone makes one call to the chain, and takes the directory two round trips later. The chain has one more request and one more key in its config.

**A regression.** The phone first waited 10 s for a silent chain, and an independent test showed that no shorter wake was then paid after a key's rotation.
It now waits about four round trips, and at least 1 s: `a_silent_chain_does_not_keep_a_later_directory_from_a_short_wake`. A wake that is shorter still gets no directory while the chain is silent.

**What is left.** If the chain does not answer, the phone takes the directory all the same, as it may need that to find the chain's replicas. The link to the chain is not authenticated,
so a thief who also controls the phone's network could forge that answer anyway. The same goes for a replaced link key: to use it, a thief must already sit between the phone and the server's address.

The wait for the chain was undone later: see 6452.
