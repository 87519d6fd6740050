# Five round trips, by letting towers open the reveal

## Problem

The plain flow takes six round trips from coverage to *received*: TCP, hello, release, signatures,
tower records, reveal. On paper an awake merchant waits up to seven, as a payment that arrives
during a three-round-trip cycle waits for the next one. The target is five.

## Options

| Option | Round trips | Why not |
| --- | --- | --- |
| TCP Fast Open or QUIC | 5 | Saves nothing for a merchant that is already connected, and mobile networks drop both often. Not built |
| The phone's signatures ride on its releases | 5 | The phone must guess which trunk locks will arrive, and a wrong guess abandons a signed state. Not built |
| The relay gives towers its revocation secret early | 5 | A tower that colludes could take a claim under a lock that is still revocable. Not built |
| **Gated reveal** | 5 | Chosen |

The phone waits for the towers' acknowledgements only to decide to send the preimages. So it sends
them at once, sealed under a key that needs two towers' shares, and a tower gives its share exactly
when it would have acknowledged. The relay learns the preimages under the same condition as before.
It costs 3 wrapped keys of 48 bytes and no curve operation, and a merchant's cycle falls to two
round trips.

The price: the phone no longer knows whether the relay has the preimages, so sending the envelope
counts as revealing, and the lock can no longer be cancelled.

## Several claim locks

The first version had one claim lock in a state. Payments near their cutoff need a short window,
which R4 forbids for the others, so a phone with both kinds would have needed a second cycle: seven
round trips for what, in a storm with 50,000 payments near the cutoff, would be over 1% of payments.
A state now has up to four locks, revealed together.

## Result

At a 300 ms round trip the first run measured p50 5.2 and p99 5.3 round trips (23,138 payments).
