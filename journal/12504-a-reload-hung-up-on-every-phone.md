# A reload hung up on every phone

**The problem,** left by [11503](11503-a-drain-reloaded-every-relay.md). For most changes of the directory every leader loads its records again. It hung up on all its phones at once, as they had left it no tokens by which to call them later.

**The fix.** A deposed leader already hangs up on its idle phones slowly. One that reloads now does too, over up to 25 s, and still answers their pings. It needs no follower's tokens: when the new logic summons a phone, or the phone says anything, it hangs up on that one at once.
So only phones with business dial in the first seconds.

On the rig with no slow host, a relay was added at 48 s of seed 12. The two ran side by side.

| | paid a second, 50 to 60 s | p99 of those waits, s | the longest wait, s | packets dropped |
| --- | --- | --- | --- | --- |
| Before | 218 | 18.0 | 21.9 | Up to 9% |
| Now | 336 | 4.2 | 8.9 | None |

**Neither run gave a verdict,** as the phones' one core fell 18 s and 11 s behind. Both played less than the script's load meanwhile.

**Not built:** taking every change in place. The parts are sized by the lists of relays and towers, and each would need its own way to grow.

**Costs.** An idle phone hears of the new directory up to 25 s later, and its first payment meanwhile waits for a new dial.

**Test.** `one_that_is_summoned_or_speaks_does_not_wait_for_its_turn`.
