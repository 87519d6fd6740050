# A tower that came back late gave its share

**Found by** an independent test of groups of four (c2-towers-1).
The only honest tower with a claim record was down for most of the window. On its return it found no witness, waited a minute, and gave its share to every mate. Only the colluder could still use it.

**Cause.** The wait ends on the ground that every honest mate that runs would have taken the record (journal 5700). That is false after half of the window.
A tower that had the key could also pass it on after the lock was gone, as mates took a key at any time.

**Fix.** A mate that lacks a marked record and finds its offer too late answers `Missed`. If two mates beside the one in question say so, one of them is honest, and the wait does not end.
A tower takes a new record with its key only while a sixth of the window is left. The taker judges the time, since a tower that has just returned may be behind the chain.

| Option, each on paper | Why not |
| --- | --- |
| End the wait only in the first half of the window | Two honest holders that both return late would never claim, though the relay has the preimage |
| Stop at one mate's `Missed` | The colluder would keep two honest holders apart while the third is down |
| Count `Never` too | A tower for which the record has no mark says that, and the colluder would make the second |

**Tests.** `a_tower_that_returns_*` and `two_holders_that_both_return_in_the_last_third_still_claim`, in `cheats/witnesses.rs`.

**Cost.** One more reply between towers, for marked records only. A missed record is offered every two seconds until its channel is buried.

**Left.** If another honest tower is down as the first returns, only one mate says `Missed`, and the share goes out.
The returning tower sees one refusal, one silence and one holder. It sees the same when the colluder refuses and an honest holder needs the share.
`a_tower_that_returns_late_as_another_stops_shows_the_colluder_nothing` is expected to fail. A stored note of when the tower first offered the record might tell the two apart. That was not tried.
