# An independent check of the chain's replicas, leaders and keys

**Problem.** The promise check had no part for a chain of three, a replaced key, or the changelog's own upgrade steps. All runs below shared
32 cores with other work, at loads of 80 to 440, so their waits mean little.

## What it found

| fault | how it showed | fix |
| --- | --- | --- |
| Every converted chain began at entry 1 of the log. Replica 0 got an earlier backup before replica 2 had started, and was sent only the log. | It led a chain that lacked the blocks in between, and a reader never reached the tip. | A converted store begins at its count of writes. Its height would not do, as a grant changes the state within a block. |
| The conversion did not check the old journal's sequence numbers. | Of 95 changed bytes in writes' headers, 15 gave a chain with too few blocks, and the old store was then deleted. 0.6.2 refused all 15. | That check is back. |
| A payer was lost after its page with a delivery had left, and before it showed that. | The restored wallet had the right history and money, and never gave the event. It took 1 of 13,325 payments in `day`, and 9 of 16 directed cuts. | A recalled delivery whose hold stands is told again. A page cannot say whether it was shown afterwards. |
| `rotate authority` made its key's file, and then saved the plan. | With the file made and the plan not saved, the repeat was refused. | The file names the key that it replaces, and a repeat takes it. |

The simulator missed the third, as it judges a restored wallet by its records and not by its events.

The conversion still refuses a last write with a hole, and says that 0.6.2 must first mend it.

## What held

- No stale tip, undone block or lost grant in two runs of the chain alone: 58 faults, 44,695 tips and 5,399 grants.
- A conversion kept every block through a kill and a power cut at each of its writes, 556 in all.
- Rotations that were killed and repeated, also beside restores, a drain, a `fetch`, and a group's removal with emptied towers.
- `replicate-chain` on a running network with money in flight, with `apply` killed six times.
- 600 phones, while the chain's leader failed at six cutoffs and relays' leaders had slow links.

The whole check on seed 70419, before the fixes, had 474 cases with no excuse. Four were the first and third faults. The others were in parts with known misses on slow links: 466 of P11 in `busy`,
and 4 of P3 in `slow`. In one trial a paused command ended by SIGHUP, just as the shell that had started the check ended.

## Review of changed checks

The audit excused every relay for 2 s after a fault of any replica of the chain, even a follower. Neither the docs nor `tallyfern-check` had that excuse, so it is gone.
Both checkers now have a test of the chain's majority.

The other changes follow their designs. Two promise less than their names: `a_sleeper_is_paid_after_all_its_relays_and_towers_are_replaced` now has the app
hand over a directory, and a peer that answers pings and withholds all else from the leader no longer moves the lead.
