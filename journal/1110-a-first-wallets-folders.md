# A first wallet's folders were not synced

A lead of the tester of the clients, proved with the power-cut rig.

After `wallet new` and the worst cut that POSIX allows, the wallet, its key and its mark were gone with their new folders. ext4 probably forgives that; no real device lost power.

**Cause.** Each synced its own folder, and not the folders above. It is the fault of [506](506-unfinished-store.md), which was mended only for servers.

**Fix.** All three use the servers' function when their file is made.

**Test.** `tools/powercut/new-wallet.sh`, which CI runs.

**Costs.** An fsync for each folder of each path, once.
