# Pinned seeds that asserted no case

A review found tests that ran one seed for a rare case, and did not assert that the seed still reached it. Such an assertion would fail at most changes, as they move a seed's course. So scripts replace them.

| Seed | Now |
| --- | --- |
| 98112510 | `a_claim_that_its_payees_own_breach_undid_is_made_again`, which asserts that the reveal was lost |
| 92000238, 92001222, 92002800 | `a_lapsed_top_up_that_is_small_beside_the_trunks_closes_no_channel`, which asserts the top-up's size |
| 98107806 | `bare_reveals`, which [already had its case](1420-a-reveal-judged-by-a-later-state.md) |

The second fails if a relay counts only half of its money.

**Left.** The first still passes with the fix of [1002](1002-a-denied-claim-is-not-made-again.md) taken out, so it is not known to guard that fix.
The cheating relay's seeds 3040 and 242000321 are still pinned with no such assertion.
