# Withdrawing once

No command spent a relay's coins. The admin interface must stay read-only, so the order goes in the signed directory.

| option | why not |
| --- | --- |
| The relay records each id as done | Old disks forget it |
| The id is in the transaction, and old disks read it from the chain | The first transaction may still be in the mempool, while a second one takes other coins |
| The id is among what witnesses confirm | A relay with old disks could then never withdraw, and it is the one that must be emptied |

So the order names one coin, which every transaction for it spends. The chain then allows one, and the command reads the outcome from the
chain alone. It names a fee coin, as no funding takes those. A fee bump still can, and then the order lapses, which is safe.

The costs are a rolling restart for each withdrawal, and that phones can read the latest order. The chain shows the payment anyway.
