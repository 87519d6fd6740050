# A reveal counts the link

Bug: 803, and its kind

**How it showed.** No tower takes the record, and the payee stays awake. A relay that holds its lock back robbed it at 2 s too, which 803 had thought safe.
One that also publishes, three or four blocks after the reveal, robbed it at every round trip from 0.1 s up.

**Cause.** `Rescue` took it that a window of 5 blocks is always enough. A slow payee sees the commitment too late for that. And no payee watches the chain while it waits for the settlement, so the relay's commitment can be older.

**Fix.** `Rescue` takes a `Lag` from the round trip: the questions that publish, and those that see the commitment and its locks. And the timeout alone must leave a claim its blocks after the payee's own close.
The reveal, the longer wait over a stall, and the relay's offers and batches all ask it.

**Tests.** `a_payee_at_3_seconds_that_stays_awake`, unmarked, and `a_lock_that_is_held_back`.

**Cost.** No format. The last reveal, in blocks after the cutoff, was 7 on every link:

| Round trip | Under 0.67 s | 1 s | 2 s | 3 s |
| --- | --- | --- | --- | --- |
| Last reveal | 5 | 4 | −1 | −3 |

A payee at 3 s must wake 22 s before the cutoff, where 12 s were enough. Three things get worse for one that wakes little earlier, and are expected failures:

- Of a backlog of 1,000 it gets 340, and the rest are refunded. At 2 s it gets all.
- If it needs a top-up, its payment is refunded though it woke 30 s before.
- In its last blocks it has no longer wait, so a change of leader costs its channel.

**Tests that moved.** These demanded a reveal in blocks that are now refused. `slow_robberies` and `a_lock_that_comes_too_late_for_a_slow_payee` keep their cases, and add earlier ones.
`a_slow_payees_longer_wait_takes_nothing` begins five blocks earlier, again at the last wake that reveals, and the lost reveal one and three earlier.
The old demands stay as expected failures: `is_paid_too_late_to_claim_alone`.

**What failed.** Taking a whole dial for a round trip until a pong comes. By TCP that is 6 s, so the payee refused what its relay offered, and got 53 of the 1,000. The guess now stops at 3 s.

**Left.** A pong is not bound to its ping, so a relay can make the link seem twice as fast as its dial. By datagram that halves the lag, and the theft is back from about 1.5 s. The wallet would have to know how it dialled.
This was found by reading: the simulator's dials all take two round trips.
