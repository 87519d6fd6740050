# Tests for a far chain

From the list of known bugs: [1520](1520-a-page-on-a-narrow-link.md) and [1521](1521-a-far-chain-was-dialled-for-every-read.md) had left two rows with no test.

**A tower.** `a_tower_that_is_over_5_s_from_the_chain` shows that the client which towers use gives such a chain up. `a_page_that_only_trickles` already shows the narrow link.

**A follower.** Still no test. The simulator's probe has no timeout, and on real processes it takes over 30 s of waiting.
It was seen once with `tallyfern run`: a `delay` from `chain` to `relay-0`, and a `partition` of `chain` from `relay-0.leader`.
At 300 and 800 ms the leader handed over within 16 s. At 1,200 ms it had not after 35 s. The lab's proxy does not delay TCP's handshake, so its limit is 1 s, not 0.66 s.
