# A margin counted twice

Found by a tester of the fixes. It came with [1060](1060-closes-in-an-overload.md).

**How it showed.** An idle relay's commits took 0.7 s. Payees at a round trip of 1.5 s woke 16 blocks before the cutoff, and 80 to 124 of 400 payments were refunded. 0.6.0 paid all.

**Cause.** The link is timed by the greeting, which waits for a commit. So its margin holds the relay's commits already, and 1060 added ten more.

**Fix.** Within 12 s of an overload that has lasted half a second, the margins still add up. Otherwise commits under 0.8 s add nothing, and slower ones are judged without the link's lag.

**Tests.** `far_apart_pays_a_slow_payees_backlog`, `one_stall_is_no_strain`. In a simulated sweep of links and wakes, commits of 0.7 s paid just what they do with no such margin,
and slower commits closed no channel that 1060 kept. No storm was run again: it has 1060's rule.

**What failed.** With no lag at all, a claim began a block later than 1060's tests allow. A threshold on the fading delay was worse: between two commits the relay seemed quick,
began what it had put off, and closed (`still_slow_does_not_begin`). It now goes by the delay as measured.

**Cost.** A relay with quick commits that turns slow has the smaller margin for its first half second of overload.
