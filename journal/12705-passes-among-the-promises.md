# Passes and numbers among the promises

The check of the promises had no part for them, though a third of the finds in 0.9.0 were there.

The part `passes` has four stories on one network with a registrar. A restored trader accepts a sale and is suspended, and all servers restart. Another gets a lower tier while she is idle. A number changes hands around a restore and a killed registrar. A payer tries to pass her day's limit after a restart, a restore and a drain.

It takes two minutes, and finds its seven planted lies. Before [12700](12700-an-idle-wallet-never-heard.md) it finds that a refused sale of three times the limit is paid.
Its faults come at fixed points. It has no random faults under load.
