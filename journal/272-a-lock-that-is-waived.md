# A lock on chain that is waived

A is the payer's relay, B the payee's old relay and C its new one. A's lock to B was on chain when the payee
moved, so the payment could not follow, and was refunded at its expiry. [254](254-races-at-an-opening.md) and
[270](270-a-trunk-refused-for-good.md) left that open. Four more seeds missed promise 3 this way:

| Seed | The trunk closes at block | The payee's record comes at | Amount |
| --- | --- | --- | --- |
| 12015304 | 65 | 53, while B cannot give the lock back | 3,913 |
| 12052893 | 73 | 73 | 3, and five more |
| 12086391 | 49 | 73 | 1,699 |
| 14079640 | 48 | 35, while B cannot give the lock back | 6 |

Two of them are tiny, so the fix must also work for a lock that barely pays for its own spend.

## Options

B and the payee together can always take a lock that stands. So either it goes, or B funds the second one.

| Option | Verdict |
| --- | --- |
| A pays again on B's signed promise | No script can enforce it. B and a payee of its own rob A of the largest payment, each time that B closes a trunk |
| A second lock under another hash | The payee knows both preimages, so the same |
| B pays A at once, and keeps the lock | At the timeout A has both, and B has only A's word |
| The payee is paid through B, on chain | A new contract in the wallet, and a deadline on a phone. B is often the relay that it left for cheating |
| B locks the payment on to C, or back to A | Sound, and 270 was wrong to find a gap: as ordinary routing, each later lock just times out earlier. But that takes blocks from the cutoff, changes the sealed expiry, and needs a live trunk, which a retired B may lack |
| B signs a spend of the lock back to A | Chosen. Nobody is trusted, and no deadline moves |

## What differs from 270's joint spend

- B's signature, the *waiver*, is `NONE|ANYONECANPAY`. So A picks the fee, adds a fee coin and takes many locks in one
  transaction, with no further message.
- The script grows by 5 bytes, as the receiver's key is pushed once for both branches. A second push would have made a lock of
  1 not worth its own spend. Success and timeout keep their witnesses.
- A return is told from a timeout by its lock time. The first idea was the witness, but a miner can put a wrong signature in a
  timeout's, and A would then refund with no doubt a payment that B may have paid.
- B's promise is not in its mail. A could have the letter withdrawn and send it again, and B would pay against a lock that A can
  take at will. It is a record of its own, kept as long as the trunk's, so no stored layout changes.
- B waives only a lock that its mail holds, with no claim lock and no preimage. Waiving any lock without mail would include one that B has
  already taken, which a reorg can bring back.
- B repeats its waiver at each block until the lock is spent. Otherwise a payee that moved back, and a lost message, would leave a lock
  that neither relay uses.

The same miss had a second cause, found by reading: a lock that went with a void or breached trunk counted as gone only once B released the
payment again, which it never does for a payee that has left. A's recall now gets that word too.

## Older trunks

Their scripts are signed, so they stay as they are. Retiring them at once could leave a short relay with no trunk, if a lock is stuck in the old one.
So an old trunk only stops counting as enough, and is retired once a new one serves.

## Left

- B must run and answer. A dead B's lock still waits for its timeout.
- A lock on a trunk of 0.3.0 cannot be waived.
- If a reorg undoes a final return, and B is dishonest and wins the race, A pays twice.
