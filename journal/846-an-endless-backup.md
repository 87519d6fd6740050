# An endless backup

Bug: a suspicion of wallet-1

Any relay could trickle a backup for 35 minutes in each wake of a restored wallet, so that no `sync` finished.

Once another relay has shown a channel, only every second call may last over 10 s. The count of a relay's tries stores whose turn it is.
Never waiting was rejected: a true, long backup with the newest channel would never come through a slow link.

Cost: such a backup can take a second sync, and every second sync can still be held up.

Test: `a_strangers_endless_backup`.
