# The chain under a mass breach

## Problem

50,000 commitments land in one block of about 20 MB. 180 followers want it, and three towers then offer
the same 50,000 penalties, again every block until they confirm.

## Choices

- **Screen, check scripts, admit.** Screening turns away known, spent, locked and underpaid transactions
  without a script. Scripts then run on every core with the ledger unlocked. Their result cannot go stale,
  as an outpoint names its output for good; all other rules are judged again on admission.
- **Broadcasts take turns**, 1,000 packages at a time, so the second and third tower's copies are already
  known. A table of checks in flight would let batches overlap, but is more state; it was not built.
  The price is that set-up is limited by one thread, at about 16,000 transactions a second.
- **Followers pull pages** of about 1 MiB, and wait up to a second at the tip. Pushing would need a queue
  and a policy for each slow follower. Pages are cached by position and tip, so each is encoded once.
- **Only childless transactions are evicted.** That protects a zero-fee parent without keeping descendant scores.
- **A forced list is one request**, so that a timed block cannot split it.

## Figures

`examples/load.rs`, release build, on a shared 32-core machine; the followers and towers run on it too.
Its penalties are one-input key spends, so real ones will cost somewhat more. Seconds.

| step | 50,000 breaches, four runs | 20,000, all on 2 cores |
| --- | --- | --- |
| Force the commitments | 1.9, 1.8, 2.5, 2.6 | 1.7 |
| Mine their block | 2.6, 1.2, 1.6, 1.6 | 0.8 |
| 180 followers get and decode it | 6.4, 3.2, 2.6, 4.1 | 3.6 |
| Three towers offer every penalty | 3.0, 1.4, 1.5, 1.6 | 0.9 |
| They offer them again | 1.2, 0.5, 0.5, 0.4 | 0.1 |
| Mine 45,000 empty blocks | 0.14, 0.10, 0.11, 0.12 | 0.08 |
| Catch up over 100,000 empty blocks | 0.17, 0.27, 0.27, 0.30 | 0.16 |

## What failed

- `broadcast` held a borrowing iterator across an await. Every test passed, but the call could not be
  spawned as a task. The load example found it, and a test now spawns the calls.
- The random test's guard against checking too little failed twice: it picked mostly spent coins, and then
  undid more blocks than it mined. The generator changed; the guard and the seeds did not.
