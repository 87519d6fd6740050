# A site for each tower

**Found by** a review of the design, as X1. With two towers of a group down, a relay and a third tower take a payee's batch. `deploy` put two in one site whenever it had three sites, or five towers on four, so one fault was enough.

**Why no quorum helps.** A model found no choice of quorums among four or five towers on three sites that is both safe and usable with a site lost. A record takes two towers to open, and the doubled site's loss can leave one honest tower.

**Fix.** `State::check_sites` runs before `init`, `add-group`, `add-tower` and `move-tower` store anything. It refuses a doubled site, and says how many sites the group needs. `--share-sites` accepts the risk by name.
Each command that doubles one more site needs it, and sites that are shared already stop no repair. At first a doubled site counted as consent, but an independent test named its sites after `init`, and was then never asked. `deploy host --site` warns, as it only states a fact. A rehearsal is on one machine, and only prints the warning.

The review asked for no override. That would leave an operator with three sites no way to start a network at all.

**What stays.** The theft is as it was on a network that shares sites, and wherever two towers of a group are down for other causes.

**Cost.** A script that runs `init` on three sites, or adds a fifth tower on four, needs a site more or the option. Tests that stand in for three real hosts now give the option, and assert what they did.

**Test.** `no_site_gets_two_towers_of_a_group_unless_the_operator_asks_for_that`.
