# A direct claim to four towers is late on a narrow link

**Found by** an independent test of groups of four (c2-towers-3). **Still open.**
There is one group, and the relay reaches only two of its towers. A payee at 8 kbit/s then uploads directly, and took from 41 s to over 100 s.

**Tried.** Journal 5980 turns the relayed claim down at once, and allows the time for four copies. In one run, 21 of 24 payees then took 37 to 45 s, and three were unpaid after 60 s.

**Cause of the rest, by reading.** Four direct copies and those through the relay do not fit in 30 s, and a try that times out is sent again behind its own copies.
A wallet could send three copies first, and none to a relay that has turned the group down. That was not tried.

**Test.** `a_claim_fits_a_narrow_link_though_the_relay_reaches_only_two_towers_of_four` counts the copies, and is expected to fail.
