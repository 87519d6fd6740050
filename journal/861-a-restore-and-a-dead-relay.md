# A restore that one dead relay kept from ending

**How it showed.** A peer that answered no restored phone left honest phones of other relays unable to pay, for good: 24 of 600 seeds. A relay that is merely down does the same.

**Cause.** A restore waits a while for silent relays, counted from the last backup of that wake. If the wake ended first, the next one asked only the silent relay, got no backup, and never began to count.

**Fix.** Once any relay has answered, the chain's answer shows that the phone has a network, and begins the wait.

**What the first fix missed.** A wallet whose close was over had nothing to ask the chain, and 2 of the 600 still failed. A wallet now reads the chain for as long as its restore lasts.

**Why no run had shown it.** Random runs lift every fault before they judge, and the cheat at first gave this move up with its others. It now stays mute.

**Tests.** `a_restore_that_was_cut_short`, two.

**Cost.** A read of the chain in each block of a restore.
