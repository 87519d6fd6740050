# Unopened claims

A payee was killed in mid-claim with one payment about to expire and one ordinary one. Its relay closed over the first, and the second
was refunded a day later, though the payee had come back in good time.

## The cause

The commitment had a claim lock for each, which the phone had signed but not opened. A phone kept letters only for a session, and opened locks
only in an open channel. The relay could not offer the payment again while the lock stood (R2). [195](195-a-fee-in-the-deployment-test.md) had
met this, and only stopped the relay from showing the letter.

It needs no expiring payment. In the simulator, a user's `close` with a payment held did the same: the wallet signed the relay's update while
it asked its towers, and published that state.

## Options

| option | why not, or why |
| --- | --- |
| Lock it again in the next channel | One preimage would open both locks, and the relay would pay twice. |
| Give the lock back on chain | No script allows that, and open channels cannot get a new one. |
| Store the letters with each signature | Needs no relay afterwards, but adds up to 2,000 letters to the write of every claim. Promise 3 assumes the relay anyway. |
| Ask the relay for the letters, and claim on chain | Chosen. It costs nothing until a close. |

The phone waits for the commitment to be final, since the relay may hold another live state without the lock.

## Two more of the kind

- A lock times out with its earliest payment, and the others are shown again. The relay sees that block before the phone does, and the
  phone dropped the letter as a repeat, until its next connection. It now keeps it until it has seen the timeout.
- The phone looked for the lock in its last complete state, but the relay can publish the next one.

## Figures

48 payees on real processes, each killed 12 to 80 ms into `sync`, away for 36 s, and back for 35 s:

| build | channels closed | ordinary payment unpaid |
| --- | --- | --- |
| 0.2.0 | 8 | 5 |
| With the fix | 6 | 0 |
| With the fix, killed at 25 to 65 ms, and a plain `sync` | 11 | 0. Those syncs took 3 to 5 s |

The simulator's tests cut the payee at every frame and kill it at every write. About 2% of random seeds reach the new path (6 of 300).
