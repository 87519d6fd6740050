# A leader that alone lacked a link kept leading

Bug: outages 3

**Showed.** With only the leader cut off from the chain, a peer or the towers, nobody was paid until the link came back.

**Cause.** Raft looks only at the links between replicas.

**Fix.** Each replica runs a `Lookout`, the same code in the simulator and on sockets. A leader that has lacked a link for 2 s asks its
followers to try it. One that succeeds tries all the others too. The leader hands over to a follower that has lacked strictly less for 5 s.
A peer or a tower can still answer only the followers, so each replica gives way for one of them once in 10 minutes, and that doubles up to a day.

**Tests.** `a_leader_that_alone_loses` on real processes, and `cut_leaders` in the simulator.

**Cost.** While a peer or a group is down, each follower dials it every 2 s. Replicas have a new message, and relays a hello for such a dial.
A liar gets up to three changes of leader in each pause. A replica that loses the same peer or group twice within its pause keeps leading.

**Mended in review.** A replica in a lasting cut that was elected again sat out its pause; now an elected leader may cut it short, three times in a row.
And silent servers made each of a follower's answers take 6 s, so waiting for a later answer made the hand-over late; now the leader's own clock confirms.

**Rejected.** Handing over blindly, with a growing pause: a dead peer would move every relay's leader, and a healthy leader could give way to
one with no chain. The first liar of the test was too weak: it cut only what the leader sent, and a quiet link to a tower survived that.
