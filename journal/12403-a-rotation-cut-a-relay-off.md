# `rotate` could leave a relay that served nobody

An independent test of the operator's tools found two ways.

**A leader that the operator could not reach.** Its host took no logins, and its nodes ran on. `rotate` passed it over and said "Done". It kept the lead with a key that everybody else had dropped.
A silent node was taken for dead, and only a leader can commit a directory.
Now no step counts as taken while replicas follow a leader that does not answer. And a leader that has to refuse a later directory hands over to a mate that does not, which covers one that is elected unseen in mid-rotation.

**A rotation that was cut short.** Each host got the key and the directory together. The leader committed the directory, and when its host died, no other replica had the key.
Now every host that answers gets the keys before the first gets the directory, whichever hosts the command names.

**Weighed.** Letting `deploy` offer the directory to the chain's public port would reach any leader. But the thief of a signing key could then do so too, with no server on its side.

**Tests.** `a_leader_that_only_its_mates_reach_is_not_cut_off_by_a_rotation_and_can_be_moved` and `every_host_has_a_new_key_before_the_first_has_its_directory`.

**Cost.** One more script on each host for a new directory. `fee`, `withdraw` and `rotate` fail while such a leader leads.
