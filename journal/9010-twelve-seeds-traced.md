# Twelve seeds, traced

None of them is a new loss, and no code changed.

## Nine cheating seeds on a ledger that forgets

Of 1,000 seeds from 1099900000, five of `--cheat peer` and four of `--cheat phone` cost a relay money.
In each trace a flood at 8 times the usual fee is on when the relay closes. The relay offers its commitment with a child in every block,
the cheat cycles that child out, and the commitment confirms only when the flood ends, past the lock's expiry.

| Cheat | Seed ends in | The relay offers its commitment in blocks | Blocks with a cycle | Relays lack |
| --- | --- | --- | --- | --- |
| peer | 065 | 1094 to 1186 | 93 | 104,648 |
| peer | 243 | 1106 to 1198 | 92 | 105,981 |
| peer | 372 | 1098 to 1190 | 92 | 105,554 |
| peer | 606 | 1079 to 1239, and 1119 to 1239 | 161, and 121 | 108,663, and 605,591 |
| peer | 828 | 1105 to 1197 | 93 | 248,593 |
| phone | 094 | 153 to 1262 | 1,110 | 107,685 |
| phone | 330 | 176 to 1284 | 1,109 | 106,896 |
| phone | 474 | 123 to 1270 | 1,148 | 246,864 |
| phone | 720 | 159 to 1291 | 1,133 | 32,374 |

A trace shows only that the cheat cycled, and not that it had to. So each seed ran three times on 1bf32d0e, with a patched simulator:

| Run | Fail |
| --- | --- |
| As it is | 9 |
| With no flood | 0 |
| The cheat cycles all but commitments | 0 |

That is the cause of [1083](1083-the-seeds-that-fail-where-the-ledger-forgets.md) and [2462](2462-ten-seeds-that-cycle-a-commitment.md), and the row of
`docs/limits.md` whose tests are `a_peer_cannot_cycle_the_child` and `a_payee_cannot_cycle_its_relays_commitment`. No phone loses in them. The judge still reports them.

## Three seeds of the prototype of blank drafts

That prototype was built on 0.8.0. It was built again, and all three failed as reported. Blank drafts cause none of them, and only moved the seeds' course.

- **5122 and 500000000111:** a restored payer never hears of deliveries. Its relay was retired, took the holds on chain, and for that reason counted their outcomes as shown.
  The payer's diary had no page of them in 5122, whose trace was followed to the relay's greeting. The other has the same restore at a retired relay, and lacks only deliveries too.
  Commit f4f481f5 has since removed that rule.
- **500000000973:** a trader accepts open notes at 40 s with no coverage, and is restored at 55 s. At 141 s she accepts a sale that spends some of those notes again.
  Only her lost phone knew of the first sale, which is a limit under "A trader has no coverage". The check counts a note across restores, and so reports it.
