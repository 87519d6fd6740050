# A new network's files were not synced

Found by reading every folder that a program makes, after [1110](1110-a-first-wallets-folders.md). Proved with the power-cut rig; no real machine lost power.

**How it showed.** After `deploy init` and the worst cut that POSIX allows, the folder with every node's key was gone. After a first `up`, `cluster.toml` was empty, so the cluster could not start again, though its servers had synced their data.

**Cause.** `deploy init` synced its files, and not the folders above them. `up` synced none of its first files.

**Fix.** The first syncs its path, and the second writes its files as it later replaces them.

**Test.** `tools/powercut/new-network.sh`, which CI runs. At first it damaged the relay's store in 8 of 10 runs. That was the rig, whose processes shared one draft name; with one each, 30 of 30 passed.

**Costs.** Two fsyncs for each file of a new local cluster.

**Left, by reading.** `install.sh` syncs nothing, so a host that loses power just after `deploy apply` can have empty configs or an empty program. The plan has them all. That script has never run under systemd, so it was left as it is.
