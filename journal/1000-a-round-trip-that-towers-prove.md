# A round trip that towers prove

Bugs: [943](943-early-pongs.md) and 944, from the list of known bugs

**How it showed.** A relay that answered pings early made a slow payee reveal what it could not claim alone. And after one dial of 14 s, a fast payee refused a lock with 30 s left.

**Cause.** A reveal was judged by the dial and the pongs. The relay times both, and one dial says little of the link.

**Fix.** It is judged by the quickest quorum of towers, from a question or an upload. That answers a fresh challenge and has an honest tower in it, so a relay can only make it slower.
The hello's question takes a whole dial. So if a proposed lock is near its limit, the payee asks once more beside its signature, and the answer comes with the relay's revocation.
If that is slow too it asks a last time, unless the deadline is three blocks away. A new connection counts as no faster than its dial until towers have answered.
The longer wait over a stall takes the same figure. Pongs now decide only whether to sign, and whether to wait for that answer.

**Why not the chain.** It would cost a connection, and a payee that cannot reach the chain would be refused where its towers would guard it.

**Tests.** `early_pongs_do_not_rob` and `one_long_dial_of_14_seconds`, unmarked, and `a_pause_of_the_towers_after_a_long_dial`.
The padded one made its lock too late for any safe reveal, so it ended with "it never reveals". Its lock is now four blocks earlier, and the old wallet is robbed as before.

**What failed.** Taking that answer's height too. It is more exact than the hello's, so a slow payee waited longer over a stall than `a_slow_payees_longer_wait` allows. The question now changes nothing but the round trip.
A test with a relay next door and far from the towers drew no reveal even from the old wallet, and was dropped.

**Cost.** No format and no round trip. One more question near a cutoff, if the last took over 0.67 s. Slow towers now count as a slow link there.

**Slow seeds.** These miss 30 s already. Of 300 each, before and after 1000 to 1003: 45 and 51 from 1000097000000, 59 and 58 from 1000097000300, and (after 1000 alone) 27 and 26 from 2000097000000.
One more question changes the rest of a run. In the six new failures of the first set, the payee neither timed its link nor refused a lock while it waited, and five had a splice.
