# A grant goes out once

**Problem.** A leader kept in memory which grants it had sent, and repeated them each hour and on each new link. A phone wakes about once an hour, so nearly every wake cost 16 messages,
and so did each first wake after a failover, when CPU is shortest. The repeats had three jobs: a tower may have missed a grant, lost its disk, or had no room.

| option | verdict |
| --- | --- |
| Answer every grant, and repeat until all eight towers have | Twice the messages at an opening, and nothing shows a later loss. Repeating on each new link brings the cost back at each failover |
| A tower says in its answers that it lacks the grant | The second group is never asked anything, and each answer needs a read |
| **Both ends keep a sum of the grants, and compare on each new link** | One row for each pair, and no message |

**Decision.** The opening sends both grants, and the channel's record notes the *round*. The relay commits its sum with that note, and a tower writes its sum in the grant's batch.
A grant for a tower with no link is added too. So any grant that is missed, refused or lost leaves the sums apart, whether a leader died with it in a buffer or a disk was put back.
Such a tower begins a new round, and is sent each channel's grants as that channel is next used. A deposed leader's uncommitted grant also parts the sums, which costs only a needless round.

A refusal begins a round an hour later, which is the old behaviour for a tower that is full. A new directory repeats all, as it may give a channel other groups.

A greeting's difference stays in memory until a grant is due. A relay on old disks always differs, and must store nothing before its witnesses have answered (R24).

The diary's name is known only from a page. The opening's page gives it, and if the leader has changed since, the channel's next page does.
