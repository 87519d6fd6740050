# Leaders that stay, and go home

In the third full-size run the site's loss left seven leaders on one machine and three on its mate. The first ran out of packets, its leaders stood down, and their phones' dials kept it full.

## The election was not the cause

The guess was that the survivor with the longer log wins, and that a fixed successor would have split the leaders evenly. The three runs' samples give the most leaders on one machine:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| As it was | 6 | 9 | 7 |
| Had the lowest surviving index won each election | 6 | 7, with four on a stalled disk | 7, on two machines |
| Had all leaders been at index 0 before, too | 6 | 6 | 6 |
| Leaders that were not at index 0 before the loss | 10 | 14 | 15 |

So no fixed successor was built. Passing the lead on would cost each such failover about 80 ms. Choosing by free CPU would send all of a machine's leaders to the same mate, as they are elected together.

The third run's set-up had overloaded the machines and moved leaders about 50 times. A leader returned only after 60 to 120 s of calm, and only to a machine with seven eighths of its own free CPU.

- **A leader returns after 10 to 30 s of calm,** if the group is whole and that replica has been linked for two minutes. Two free cores there are enough.
- **Placement deals all leaders first,** and then gives their heirs to the hosts that would lead least. With 40 relays on three sites of four hosts, any site's loss leaves five on each, where it left four to six.

## A leader that nobody can replace stays

With a site lost, a leader whose one follower was silent for 0.6 to 1.2 s stood down, and hung up on 6,000 phones. Nobody else could be elected, so that gained nothing.
It now waits for up to 10 s, if both had missed the third for 1.2 s before. It commits nothing meanwhile, so no answer depends on this.

The wait has a bound because only a follower stands sentry. If the third returns and the other two elect a leader, that one's news moves the phones as usual.

While its chain's answers are late or its door is limited, a leader also bears a lack of CPU or a long way for 60 to 120 s. A follower in that state offers no cores.
In the third run, moves for those two causes carried the jam to other machines. They are not ruled out, as one site's link may stay bad.

## A disk that stalls

In the second run one machine's disk stalled for 0.5 to 3 s at a time. Three of its leaders left 4, 8 and 11 s after the first stall, as the longest stall did not count, and the rest had to reach 2 s.
A leader now leaves in a stall of 0.5 s or more, once such stalls have cost 1.2 s in 10 s. That is about what a move costs its phones.
Both followers must be prompt, and must already have stored what it has not, so a stall that all share moves nobody. By that run's log, all three would have left 2 to 3 s after the first stall began.

A commit could also do without the leader's disk, as Raft allows. That changes a quorum, and a leader reads its records from the same disk, so it was not tried.

## The door's first limit

A follower saw no commits, so it never called the network jammed, and let every phone in once it was elected ([9402](9402-a-line-by-waiting-time.md)).
It now takes its round trip to the leader for a commit, and counts the hellos that it hears as if it let them in. So its limit lasts and grows as the leader's does.

A follower whose own link was bad would then keep a limit for a minute, and might be handed the lead. So a leader with a limit says that it has no time, and a follower drops its own when the leader has time.

## On real processes

Each was one run, beside 52e9eb8c at the same moment. The later build also had other changes to what waiting phones send.

- With one replica paused, the other follower was paused for 6 s. The leader kept its term, where the earlier one stood down and was elected again. With 600 phones the longest waits were alike, at 3.2 and 3.4 s.
- In `packet_budget.py` at 1.5, with one relay's third replica paused, followers kept their limits for as long as their leaders, where they had lost them within 15 s.
  **The backlog was no shorter:** 56 s against 54, with 3,814 payments missed against 3,477. Twenty seconds of heavy loss outlast the leader's wait, so both relays still lost their leaders.
  A kill of a leader just after the relief found none to kill, so no run has yet elected a follower on the limit that it had kept.
