# A colluding tower and a dead one

**Found by** the review of 0.7.0's gate (K129), and for groups of four by a review of the design (L1).
A relay gave a payee's upload to its own tower and one honest one, opened the reveal with their two shares, and kept the batch once a second tower was down.

**Cause.** A preimage could get out while only one honest tower had the record. With three towers that cannot be avoided (journal 920).

**Fix.** `deploy` makes groups of four. There a reveal takes three shares, and a tower shows a mate its share or key only once another mate has the record.
`docs/towers.md` has the rules. It is the feature `witnesses`, since a relay of 0.7.0 cannot open such a reveal. The record itself says which rules hold for it, so older records and wallets go on as before.

| Option, each on paper | Why not |
| --- | --- |
| Four towers, and three shares for the reveal alone | The colluder gets the record's key from one mate, which then stops |
| Three shares for the record too | With a silent colluder and a dead tower, nobody opens it |
| Store any bare record with a good stamp | A stamp does not cover where its run begins, or name the group. The colluder could fill the state's one place with a record that no share opens. Hence a mark for each tower |
| Stop waiting for a witness after 30 blocks, always | Before a close, the relay can fill its quota at the honest mates, so that none can be a witness. The wait now runs only after a close |
| One last block for all offers | The colluder offers in that block. One honest tower takes it, and the next finds it late. Now a bare record, a share and a key each have longer than the last |
| Keep an opened record in the usual table, and withhold it from one mate | Summaries would never match. It waits with the keyless records instead, which no copy shows |

**Tests.** `cheats/witnesses.rs` and `commands/witnesses.rs`. The test of the theft in a group of three stays, as that is still its limit.

**Cost.** Four sites, and a third more towers for the same load. A claim's upload through the relay is 288 bytes longer than in a group of three, by count, which is 0.29 s at 8 kbit/s.
It waits for the third answer of four. A group of four now takes no claim with two towers down. With both faults, the towers' claim on chain comes up to two minutes later.

**Left.** Groups of three, wallets of 0.7.0, the towers of a retiring group, and a restored wallet's record under a second relay's ticket have no witness. `up` keeps three towers, as one machine has all their keys.
