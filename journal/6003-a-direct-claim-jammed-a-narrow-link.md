# A direct claim jammed a narrow link

**Found by** an independent test of groups of four (c2-towers-3, journal 5982). At 8 kbit/s a payee that had to upload directly took 37 s or more.

**Cause.** The transport repeats nothing early on a link that connections share. The wallet told it so only if it had measured the link, and one payment has too few bytes for that.
So four connections each repeated their hello and their record. With one group, the claim also went twice to a relay that had turned it down.

**Fix.** A link that may be narrow counts as shared. A request that the relay has turned down does not go to it again for the same group.

| Option | Longest waits of 8 payees, at 8 kbit/s with round trips of 100, 300 and 1,000 ms, and at 16 kbit/s |
| --- | --- |
| Copies take turns | over 40, 25, 30 and 30 s |
| Shared if it may be narrow | 20, 21, 24 and 31 s |
| The same, from half the dial's time on | 20, 21, 24 and 31 s |
| That, and no second copy to the relay | 19, 19, 21 and 15 s |
| Shared if it may be narrow, and no second copy (chosen, as it needs no new threshold) | 19, 19, 21 and 25 s |

**Test.** `a_claim_fits_a_narrow_link_though_the_relay_reaches_only_two_towers_of_four`. As an expected failure it asked for at most four copies, which was a guess at the cause.
It now asks for one to the relay and one to each tower, and that the transport is told.

**Cost.** On a far, lossy link a direct upload repeats a lost packet later. At 10% loss the longest of 64 waits went from 23.5 to 26.5 s, in one run each.
