# An earlier app dropped the holds of the new kind of channel

An independent test of [6302](6302-a-restore-cost-half-of-each-purse.md) found c3-kind-1. Every new channel was a `PrepaidPhone`, which 0.7.0 cannot read. A restore on that release had the channel closed, and then knew of no hold in it.

Now only a wallet with a purse and over 57 holds asks for that kind, by a splice. A relay hangs up on an app without `returns` while its phone has such a channel, so nothing is closed until the app is upgraded.

Costs: the sync that locks a second purse waits for one splice. The earlier app sees a silent relay, and is not told why.

Tests: `a_wallet_with_one_purse_keeps_a_channel` and `a_restore_by_an_app_that_cannot_read`.
