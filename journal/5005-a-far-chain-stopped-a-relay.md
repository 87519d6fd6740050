# A far chain stopped a relay

- **Found.** By earlier tests of the core (K24, K25). If all its replicas were 2 s from the chain and back, a relay paid nobody. From 1.25 s, a new leader got no tip.
- **Cause.** A read had 2 s, a dial 2.5 s, and a late answer was dropped with its link.
- **Fix.** Reads run side by side, and a late answer still reaches the relay. After two slow answers it waits 1.5 round trips for a read, and takes a height as fresh for three. It adds the blocks of that extra time before it offers a lock, so no lock leaves less time than before. A failed read lengthens nothing, so a failover of the chain is noticed as soon as it was.
- **Tests.** `a_relay_that_is_4_seconds_from_the_chain_pays_its_payees`, and `the_tip_is_read_though_a_new_link_takes_longer_than_a_read_may`. The latter has moved to the relay, with the slower link of `a_chain_too_far_for_reads_to_catch_up_gives_no_tip`, which went with `tip_within`.
- **Left.** From a round trip of 5 s a relay never counts as at the tip, as its pages are too slow for that.
