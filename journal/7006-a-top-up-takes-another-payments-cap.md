# A top-up takes another payment's cap

An independent test of the core found it. A shop loses coverage during its top-up for a peer's letters. At a tight relay, another saved payment to or from a peer then waits until the shop is back. It is still open.

**Cause.** The cover keeps only the largest cap or stake, as that money comes back after each payment. A sleeper does not give it back.

**Tried, and failed.** The loan and its extra room were bounded so as to leave the cap of the largest held payment. The relay then counted itself covered, but the payment still did not move.
The rest of the money was on the trunk for the shop's letters. Why that trunk was not retired is not traced. The change was undone.

**Test,** expected to fail: `a_top_up_for_letters_leaves_the_cap_of_a_payment_to_a_peer`.
