# A release that nobody answered

Two fresh seeds missed promise 3 on f5a321b, with no cheat among their faults.

## A lock that crossed its trunk's close (4074828)

A long split healed one block before the trunk had to close over an old lock. The payee released five
payments, and the payer's relay proposed their locks. Then the block came and both relays closed, so
the payee's relay ignored the proposal. The commitment lacked the locks, and the payer's relay rightly
held the payments again. But it told nobody.

The payee's relay repeats a release when it is refused, when its lock goes back, or when the link is
lost. None of these happened. The payee stayed awake beside a new trunk until the cutoff refunded
its payments. Only a new session would have freed them.

The payer's relay now refuses the release whenever it fails an attempt that the peer did not return.
There are two such places: a close without the lock, and a host's lock that it had not yet proposed
when the peer dropped the trunk. The second was found by reading. Each has a test in
`crates/sim/tests/flows/outages.rs`.

| Option | Why not |
| --- | --- |
| The payee's relay repeats all its releases when a trunk closes | It does not know which trunk a release took, and must look through every session |
| It repeats a release after a silence | A new timer that adds load just when a peer is slow |

The first guess was the payee's room, which was small in this seed. It was wrong: two later payments
were claimed in the same session.

## A moved payee behind a closed trunk's lock (4036685)

This is the kind that [254](254-races-at-an-opening.md) leaves unfixed. The payee's relay took the lock
and went down, the trunk closed with it, and the payee moved off that relay, which was being drained. The payment was
refunded at its expiry. The check is unchanged, so the seed still fails.
