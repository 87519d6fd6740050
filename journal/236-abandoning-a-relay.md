# The way out for a relay with old disks

**Problem.** A halted relay holds its phones' channels and its peers' trunks, and may publish none of them.

| option | why not |
| --- | --- |
| Take each channel's latest state from the other side, and go on | The other side can hand back any state that the relay once signed, and the payments' records are gone anyway |
| Friendly closes at the balance that a phone shows | Saves the penalty window, but not for a channel with holds, so it would be a second path beside the first |
| Phones close as soon as the relay says that it is old | The right disks may still turn up, and a relay's word would make phones wait out the window |
| **The operator lists it as abandoned in the signed directory** | Chosen. Until then nothing happens that the right disks could not undo |

**Outcomes.** A payment that the old disks call held may have been delivered, and both relays forget a delivered payment. So the
money comes back to the payer either way, and the question is what it is told. The payee's relay still has every letter that was not
claimed. It closes the trunks, reports those letters, and they are *refunded*. The rest end as *elsewhere*, which is all that is known.
The payer asks at once and not when its money is back, as letters lapse at their cutoff.

**The relay's money.** Its channel keys follow from its seed and its first input in the funding. So it finds the channels that it has no
record of on the chain, and collects what their closes pay it, even from empty disks.

**A wait that outlasted the wake.** The test on real processes failed in 8 of 16 runs on an idle machine. A close waits up to 3 s of each
coverage for its relay's greeting (R8), a halted relay gives none, and the test's syncs last 3 s. So a phone with brief wakes never left.
*Halted* now counts as the relay's word. A silent relay still needs one wake of over 3 s; to end that, the wait would have to be stored.

**Left.** A phone that is lost as well has nobody with its latest state. Publishing the old one would pay it, by the penalty, but any
phone could ask for that.
