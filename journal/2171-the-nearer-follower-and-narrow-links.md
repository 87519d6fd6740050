# Commits through the nearer follower, and refills over narrow links

## The nearer follower

A leader gave every round to the follower with the lower index, and held the other's back until the next heartbeat. If that one was far, every commit waited for it.

The machine has no clock finer than a tick of 50 ms, so it cannot time a follower. It can see which acknowledges first. Every 2 s both now get the same few rounds, until a score
decides. The higher index must win clearly, as the lower stands first in an election and should have the longer log. A contest costs the spared follower two to six more fsyncs if one is plainly faster.

Wake to paid in ms, with round trips of 40 ms to replica 1 and 2 ms to replica 2, on a busy machine:

| | p50 | p99 |
| --- | --- | --- |
| 0.6.2, three runs | 1,467 to 1,570 | 2,090 to 2,128 |
| Now, four runs | 1,380 to 1,390 | 1,427 to 1,476 |
| Now, two more runs | 1,462 and 1,466 | 2,222 and 2,237 |

In the one slow run whose logs I kept, replica 1 had won a relay's first election, and it is 40 ms from both others. Nothing moves such a leader yet.
With 20 ms between all three sites there is no nearer follower, and the p99 is still 2,058 ms.

## A refill at 1 Mbit/s

A chunk takes 4.2 s there. It was sent again after 1 s, the copies held up the next chunk, and after 10 s the transfer began anew.

Smaller chunks for slow links would need to tell a narrow link from a slow disk, where they would only cost more fsyncs. The link keeps its order, which gives a rule: a chunk's wait
begins only when the follower has answered a heartbeat that was sent after it. Two more faults lay behind that one, and I found both by reading:

- A follower that hears no heartbeat for 4.2 s asks for pre-votes, and dropped the chunk in that state. A chunk of its term now makes it a follower again.
- Raft repeats a probe for each answered heartbeat, and 28 of those wait behind a full message. A probe now carries a sixteenth of one.

At the real sizes, 4.6 MB of snapshot and log now arrive within a tenth of the link's own time for them.

## Raft's messages

They went as protobuf, whose parser has an advisory (RUSTSEC-2024-0437). They now go in the project's codec, with only the nine kinds that pass between replicas. raft-rs still links that
crate for its types, and would parse only entries that change the membership, which the link cannot express.
