# What the last fixes of `deploy` left

Found by a tester of [1300](1300-settings-that-were-dropped.md) and [1301](1301-an-added-tower-and-a-halted-relay.md), on real processes.

| Showed | Cause | State |
| --- | --- | --- |
| `fetch` passed a quota that was taken back, or that one lagging host still had, and after `apply` payees' channels closed | It looked only at keys that a host has, and any host could agree | Fixed: it compares both ways, and hosts that lack the plan count only if no other tells. `a_setting_that_was_taken_back`, `a_host_that_lags_does_not_vouch` |
| A false `TowerGroupEmptied` after one disk was replaced, new with 1301 | A mate that the relay has never met shows no edition, and so counts as wiped | Open, untried: `towers_that_a_relay_has_never_met` |
| A relay did not start on disks that root had copied back | Only `apply` runs `install.sh`, which gives them to their user | The manual now says `apply` |
| `add-relay` said that no tower answered, while two did, new with 1300 | A tower is refilled only once it has heard from every mate since its start | It still refuses, which is the safe side, and now says why |
| From a copy with no `settings.toml`, `apply` gave a new host no settings | `fetch` checks nothing if the plan is current, and `apply` reads only the hosts that it touches | Open, untried: `a_dead_hosts_successor` |

**Costs.** One more call of the remote shell for each node that `fetch` compares. A setting that is not applied yet must be taken out for a `fetch`.

**A wrong guess.** A fresh relay alone does not raise the false alarm in the simulator: the one tower must have been handed a second edition.
