# Asking the chain near the cutoff

A relay took its height for fresh for 4 s after it had *handled* a heartbeat of the chain. Cut off, it went on for two blocks;
paused, it took a queued heartbeat for news. Seed 7109 of [182](182-checked-runs.md) showed it, and the checker excused it.

A script made it certain: 600 payees wake over 7 s, two thirds of them with a cutoff at block 8, and the chain is cut off from
every relay from 16.5 to 23 s. Half of the payments are between two phones of one relay.

| build | delivered | refunded | past the cutoff, by the audit and by the checker |
| --- | --- | --- | --- |
| 0.2.0 | 526 | 74 | 104 |
| With R21 | 332 | 268 | 0 |

The other 90 that are now refunded woke in time, but while no relay had the chain. Nobody could show that they were in time.

## Options

| option | why not, or why |
| --- | --- |
| Move the cutoff two blocks earlier | Changes a documented height, and does nothing for a pause. |
| Time the follower's own requests | The chain holds each for up to a second, so a release would wait that long. |
| Read the tip for every release | Needs no margin, but adds a round trip to the chain and a turn to every payment. Not measured. |
| Read it only near the cutoff | Chosen. In the script, wake to paid p50 went from 284 to 292 ms. |

The first plan had a margin of 10 blocks. It is 100, and what the chain's pace allows in 4 s, since only a payment's last 200 s
pay for it, and `mine` or a fast test chain passes 10 blocks with ease.

The relay asks for the tip itself after each heartbeat, so freshness counts from a question. A block that is ahead of the relay
counts only once the relay has read it.

## What the tests taught

Two tests, of a paused relay and of a new leader, passed with freshness taken from heartbeats again. The stale relay did take the release,
but it worked the claim window out from its old height, and the phone cancelled. They now demand that no claim lock is offered.
