# Four replicas on four sites

## The problem

A restarted replica cannot know whether its disk has gone back in time, so it asks both others before it takes part. After a blackout a relay therefore waited for its slowest site, and for ever if that site had burnt.

## The design

Any two majorities of four share two replicas, so one of those may have forgotten. A restarted replica then needs two of three answers. [Replication](../docs/internals/replication.md#four-replicas) has the rules.

| Question | Choice | What was weighed |
| --- | --- | --- |
| How does a group of three grow? | The fourth is a learner until the log has the mark *four*. It stands only once that has committed. | The first plan let it stand at once. The model finds two leaders in one term: a restarted replica that asks only the first three cannot learn of a vote for the fourth. |
| Is a new group born as four? | No. It begins as three, and grows at once. | An empty store would otherwise take its quorum from its config, and a wrong config would be a wrong quorum. Now there is one path, and every start of four tests it. |
| May batches commit with the mark? | No, it commits alone, as a pair's mark does. | The seeded runs found a fourth that had the longest log, and did not know that it might stand. |
| When is a disk's fault over? | Once all three others have answered. | A vote can outlive its disk, in a candidate that has not been asked. |
| Are there pairs among four? | No. | They exist to let one of two restart, which four can do anyway. |
| When does `deploy init` choose four? | With four or more named sites. | Four on three sites would stop with one site. Hosts with no named site may share one. |

Three replicas run as before, so a payment on three sites waits for nothing new.

## The model

`tests/model/four.rs` goes through every run within bounds. Votes and acknowledgements arrive one by one.

| Start | Entries, terms, restarts | States | Result |
| --- | --- | --- | --- |
| Four | 1, 2, 2 | 42.0 million | No loss |
| Three that grow | 2, 2, 1 | 21.3 million | No loss |
| Three that grow | 1, 2, 2 | | A confirmed entry lost |

In that run a replica that had lost its store told another that the mark had committed. The other then went by two answers, but the teller's log was not in its goal. Now only a kept store tells of the mark. The second row is from before that rule.

The test suite takes ten other rules out in turn, and expects a loss. Without the twelfth, that a lost store does not stand, no loss was found within 0, 2, 2. It stays as a precaution.

## What stays

Pairs and the mark are together only in the seeded runs, and not in the model. A group cannot shrink. An even split stops it.
The lab's audit expects one of four to serve after a restart while one other is down, and so excuses no wait for that.
[9420](9420-checking-four-replicas.md) has the later checks.
