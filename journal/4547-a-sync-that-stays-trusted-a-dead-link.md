# A short sync that stays trusted a daemon's dead link

Found by an independent test of the connectors (CONN-7). Through a daemon that was cut off, `sync --stay --wait 1` succeeded while a payment waited.

**Cause.** Only a sync without `--stay` made the daemon dial again.

**Fix.** Each sync does.

**Test.** `a_sync_that_stays_does_not_trust_a_daemons_old_link`, which failed before.
