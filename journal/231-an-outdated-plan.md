# Hosts keep a sealed copy of the plan

**Problem.** After `add-relay`, `apply` with the earlier `deployment.toml` restarted the replicas on the older directory. Each
died on taking over, as its records name a relay that the directory lacks. All three of relay-0 were down.

| option | verdict |
| --- | --- |
| Compare the directory's serial with the running nodes' | Kept, but blind to stopped nodes, to two files that have parted at one serial, and to changes that sign nothing: a private address, a removed relay. |
| Look for a later `directory-N.toml` | A crash between a change's two files leaves one, and a whole old folder has none. |
| Leave a digest of the plan on each host | Refuses rightly, but an operator with only an old backup is stuck for good. |
| Leave the plan itself, sealed under the deployment's secret, with a random mark for each change | Chosen. Any backup opens it, so `deploy fetch` is the way out. |

`stop --force` refuses too. An upgrade stops everything and then applies, and a refusal between the two would leave it all down.

Left: if two operators apply different plans to different hosts by name, each is refused until one host's copy is deleted.
