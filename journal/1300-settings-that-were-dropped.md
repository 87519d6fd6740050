# Settings that were dropped, and two more gaps in `deploy`

Found by a tester of the operator's tools, on real processes. It follows [1233](1233-four-gaps-in-the-operators-tools.md).

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a colleague's `fetch` and `apply`, a quota fell below what was used, and each payment closed its payee's channel | The hosts' copy of the plan lacks `settings.toml`, and `apply` compared nothing | Both read the hosts' configs. `fetch` refuses if a setting there is missing or differs, and `apply` if it would drop one. The value `"default"` takes one back | `no_plan_is_fetched_without_its_settings`, `a_setting_leaves_the_hosts_only_if` |
| With the towers stopped, `add-relay` halved a quota that was 56% used | It checked only towers that answered | If the quota would fall, a refilled tower of each group that phones use must answer | `no_relay_is_added_whose_share` |
| A chain could not open a disk that root had put back | `install.sh` gave its user only the top folder | It gives it all of `data` and `chain` | `a_disk_that_was_put_back` |

**Dropped on paper.** Putting the settings into the hosts' copy, which is a change of format. A strict `chown -R`, which fails when a running node deletes a file.

**Costs.** One more call of the remote shell for each node in `apply`, and up to one in `fetch`. Deleting a line no longer takes a setting back.
A second relay cannot be added out of the towers' reach unless `max_relay_mib` is set.

**Left.** With a current plan, `apply` takes an old value in `settings.toml` for a new one: `an_old_value_of_a_setting` is an expected failure.
`install.sh` has still run only with a stand-in for `chown`; that command was tried alone, with a real chain under another user.
