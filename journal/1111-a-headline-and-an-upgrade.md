# A headline on a crowded machine, and a rolling upgrade

**`scenario headline --scale 0.05`** at ccbccab, release build. It **failed its audit**: 381 of 348,711 payments waited over 30 s, and there was no other kind of violation. The load was 50 to 140 on 32 cores, and the script
itself lagged 3.8 s at the p99, so its times say nothing of a quiet machine. One channel closed, as its phone vanished in mid-claim. No leader handed over for its disk or its logic.

**From 0.6.0 to a611147,** by `deploy apply` and `deploy restart` in a rehearsal. Two old and two new wallets made 288 payments meanwhile. None failed, every balance was exact, and no channel closed.
