# A review of deltas, and a hand-over that never ended

**Problem.** With the value that makes deltas ([2901](2901-logging-what-is-new.md)) in their traffic, two tests of hand-overs failed at seed 5. Nobody had traced why.

The table counts the seeds, of 40, in which a leader with no chain still led after 30 s.

| | The only heir's fsyncs take 0.8 s | The heir's take 2 s, and the third's hang |
| --- | --- | --- |
| Without the value | 0 | 0 |
| With it | 7 | 12 |
| With random bytes of its size | The same 7 | The same 12 |
| With it, and a log of 4,096 entries in place of 16 | 0 | 12 |
| With it, after the fix below | 7 | 0 |

So only the value's size matters, and there are two causes.

## The first is the simulation's short log

The leader appended 8.7 entries a second. In a burst the follower fell 26 behind, and the simulated log keeps 16.
Each snapshot then took 2 to 4 s, in which 17 to 40 more entries came, so it needed another. A follower that is taking a snapshot is no heir.
A real log keeps 256 MiB, so a relay would have to log that much during each snapshot. That test's traffic stays as it was.

## The second was a bug

The heir stored about 14 entries for each fsync, and a full window held about 42. So it needed 6 s to catch up, and was given 5.
The leader gave up, once with 87 of 88 entries acknowledged, filled the window from its backlog, and tried again with the same result.

Now the 5 s count from the last commit. While earlier entries commit, new proposals would wait behind them anyway. The window bounds the wait, as nothing is appended meanwhile.
Counting from the heir's last progress was not built: an heir that is 256 MiB behind could then stop all commits for minutes.

Two replicas on loopback sockets, in one process and with the real limits, showed the same. The heir's fsyncs took 2 s, and 1,000 batches of 270 kB waited.
In one run each, the old code kept the lead for all 60 s, and the new one moved it in 13.5 s.
`a_hand_over_outlasts_a_full_window_that_only_its_heir_can_commit` guards it.

## Can a delta meet the wrong base?

No way was found.

- A packer lives for one term, begins empty, and forgets all at a batch in parts. A truncation takes a delta whenever it takes its base.
- After a snapshot, nothing is applied until the new copy is in the store.
- Following a recipe twice would be wrong. But a replica has one keyspace, which takes a save and its place in the log together.

The tests had two gaps, which faults that were put in on purpose showed.

| The fault | Before | Now |
| --- | --- | --- |
| A base is read from the store though an earlier entry of the stretch has changed it | 0 of 100 seeds failed: the bytes that a delta copied never changed | Most fail, as every byte of the value moves |
| A recipe names only its last entry | 0 of 100: simulated stores follow no recipes | 4 of 4 fail in `reopening` |

`reopening` gives the writes of replicas under random faults to stores on a disk, with saves at random places. It opens each with and without its last save. 300 seeds passed.

## A slow election

Seed 743 of the random faults failed, with and without the changes above: the group took 10 s to come back on a calm network.
A candidate's clock stayed stretched tenfold for a peer that had just restarted, while frames were being repeated up to 3 s late.
Remembered delays now outlast a link, but not a change of the peer's run. Seeds 0 to 2,099 pass.
