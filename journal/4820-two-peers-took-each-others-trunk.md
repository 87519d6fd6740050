# Two peers took each other's trunk

An independent test of the plan (4800) found it. Two richer peers each held 1.7 million for phones of a relay with 10 million. Neither was paid, and trunks opened and closed.

**Cause.** A trunk just granted to one peer had no lock yet, so it was given up for the other's cap.

**Fix.** A young trunk on which mainly the peer can send is not given up. Another urgent need may wait up to 5 blocks for it.

**Test.** `two_peers_whose_caps_do_not_fit_together_are_paid_in_turn`.

**Left.** Real relays pay both within 16 s. In the simulator the second payee is not paid within 30 s, so the test is an expected failure. The cause is not traced.
