# `deploy recover` went on from an empty store

An independent test of leads found it. One replica died while `apply` added the fourth, so the fourth had the whole log and did not count yet. The first three then lost their disks.
`recover` said that the fourth had the only store. The relay then halted with "old disks", and a saved payment was not delivered.

**Cause.** The command looked at all four replicas, and a recovering replica only at the first three, as a learner cannot pass its log on. Told to go on, three empty replicas elected one of themselves and overwrote the fourth.

**Fix.** With two of the first three lost, a replica that has lost its store takes no part until the fourth has answered with no better store, or counts.
If it has been told to go on, it tells the fourth, which commits the mark *four* in its own log, in a new term. From there the rules for four apply. etcd's `--force-new-cluster` does the same.
That also covers two lost disks beside a third that was away, which `recover` used to refuse.

**Weighed.** Refusing would have left the payments undelivered beside a whole store. Copying the fourth's folder to another host needs a way to tell half a copy from a whole one, on a folder that may be a mount.

**Test.** `the_group_goes_on_from_a_fourth_that_did_not_count_yet`. **Cost.** One more message between replicas, which 0.9.0 drops.
