# Older channels move to the new kind

Every splice makes the newest kind, and both sides build it from their own constant, so a relay cannot choose another.

A phone that is idle counts as synced once it is greeted, so a later invitation would miss it. The relay therefore invites in the greeting, if no letter waits, and the phone
accepts if it has nothing to do either. A payee that always wakes to letters is invited after its claim, as for a top-up ahead. The relay asks only while blocks have room, which also paces a whole network's splices.

**What failed.** At a round trip of 3 s, a wake that ended between the relay's signature and the phone's left the channel frozen, and the next wake's payment took 40 s.
So links slower than 1.6 s are not asked. And on a stopped chain a `sync` waited for a splice that it did not need, so a relay asks only while blocks come, and not in its first 30.

**Tests.** `upgrades::solo_claims::`, and `a_phones_channel_of_any_release_is_spliced…` on the releases' disks.

**Costs.** About 660 of the relay's for each channel, once.

**Left.** A phone that is always on a slower link keeps its kind until another splice, and so does one that refuses. That phone can still keep its budgets or cycle a timeout, and lacks the dear stage.
A splice that is cut short on a fast link, before a wake at 3 s, still makes that wake take 40 s.
