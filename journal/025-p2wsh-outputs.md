# P2WSH wherever one signature spends

**Problem.** Both sides build both commitments at every update, with up to 8,192 holds or 4,096 trunk
locks. With Taproot throughout, each output costs a tweak on the curve.

**Measured.** Release build, three runs, on a shared machine with a load of 42 on 32 cores. One output's
script, from its ready leaves: Taproot 22.5, 28.9 and 25.6 µs; P2WSH 0.2 µs in each run. So the
locks of a full trunk alone would cost over 90 ms an update in Taproot. That variant was not built whole.

**Chosen.** Holds, trunk locks, plain vaults and second stages' outputs are P2WSH, from one script
template, signed with ECDSA under the channel key. Taproot stays where both sides sign, so that every
signature in an update is Schnorr, and for claim locks, whose 500 hashes exceed P2WSH's script limits.
`Terms` keeps the tweaked funding key. An update with no hold and no claim lock does no curve work to
build its transactions.

| Both commitments and all their digests | µs, three runs | Tweaks |
| --- | --- | --- |
| No locks | 4.5, 5.0, 5.2 | 0 |
| One hold | 56, 85, 74 | 2 |
| One claim lock, 1 hash | 58, 77, 80 | 2 |
| One claim lock, 500 hashes | 174, 180, 211 | 2 |
| Trunk, 10 locks | 9.6, 11.0, 10.4 | 0 |
| Trunk, 4,096 locks | 2,072, 2,112, 2,052 | 0 |
| the same, built apart | 3,036, 3,482, 3,161 | 0 |
| 8,192 holds | 4,257, 4,201, 5,208 | 2 |
| the same, built apart | 6,939, 6,938, 8,421 | 2 |

An open lock costs about 0.5 µs an update. `Commitment::pair` saves a third by hashing each lock's
script once.

**Not tried.** Putting the locks first and sharing SHA-256 midstates between the two commitments. It
needs a hand-written txid and signature hash, for a gain only in very full channels.
