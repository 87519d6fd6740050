# The status said what it had not seen

**Found by** an independent test of the dashboard on real processes, which listed nine faults.

**The rule.** A sentence needs a node that has seen it. Where none has, the page says that it is not known.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Payers waited 5.4 s, and the page said 50 ms and "All is well" | With both followers stalling, the leader lost and won the lead every 5 s. A leader times only its own term, and the wait was between terms | A replica counts its terms. From three in a minute that relay's waits are "not known". That, or a step of 3 s, gives "Payments have been slow" |
| The capacity was hidden under load | It was the fourth of three lines | All are shown |
| Sound towers "cannot be dialled" | A tower that has hung misses all its mates, and each word counted | A mate's word does not count if it is missed itself, and has more broken links than the node that it blames |
| The slowest step was put down to the towers that answered | Only nodes with a status could be named | Silent nodes and slow disks are named, or else the group. A slow commit names the relay and not its leader |
| A wrong support code gave facts | Hints were shown unproved | They need a replica's proof |
| Hung replicas "lack their stores", with `recover` as the only command | Silence was taken for an empty disk | That advice needs a replica that says it is empty |
| A breach's alarm never said that the penalty was done | | It says so on the towers' word. It stays until the drain, as the keys may be stolen |
| The Support link lost the focus and clicks | It was replaced each second | It is outside what is replaced |
| One payee that lost coverage meant "Some users are not being paid" | A wait for the phone itself counted | Such phones count from three on, as the relay's own link may then be at fault |

"Payments have been slow" leaves the exit code alone. It lasts for a minute after its cause, and scripts that wait for a well network would stall on it.

**Left.** An independent test with two towers that stutter still saw a sound one named first in 14 to 16 of 40 looks, so the third fix is not enough. Under `up`, two pieces of advice still name no address and no file. A payment's last commit is taken to last as long as the one before.

**Tests.** The four of `truths.rs` run in a browser. Also `towers_that_have_hung_are_blamed…` and `payees_that_lose_their_coverage_count_as_waiting…`.
`lose_two_stores` expected the advice to `recover` while two replicas were merely stopped, which was the bug. It now expects it only once they have started empty, as its callers already did. `beside_an_empty_replica_and_a_silent_one…` has the old advice. The browser's tests were not run on the old code, which lacks a field that they set.
