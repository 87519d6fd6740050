# Dockets and the ledger at full size

**The question.** [The last run](11002-fewer-packets-at-full-size.md) had neither dockets, nor the phones' fewer packets, nor most of the ledger. Dockets put a visit to towers into every claim, and towers were half of the first jam.
Does the network still stand with a site lost and two slow hosts, and what is the tail now? The rig has six towers on one machine, so only sixty on busy hosts can tell. It takes the same machines, script and trigger.
