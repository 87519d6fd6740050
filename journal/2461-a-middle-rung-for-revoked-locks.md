# A middle rung for revoked claim locks

**Problem.** In a mass breach that fills over half a window, vaults take their top rung of 8,700. That raises the quote, so the claim locks took theirs too, and victims paid 17,400 ([975](975-a-locks-penalty-on-the-dear-rung.md)).
A lock that only waits at the usual rate loses its slots to any flood that hides under those rungs.

**Fix.** A lock's penalty has a third rung of 5,200, which beats a flood at 32 times the usual fee.

| The lock stays on it | Result |
| --- | --- |
| Until the window's last quarter | Victims still paid over 15,000 |
| Until the last eighth | None did. But in a flood at 50 the locks reached their top rungs so late that a tower added 913,508 of its coins, where it had needed none |
| The same, but only while it meets the quote, or the quote is that of top rungs (chosen) | None did, and the tests of floods pass unchanged |

A flood at 33 to 54 that hides under top rungs can delay a lock until the window's last quarter, when misses raise its bid. The lock has no deadline of its own.
Channels from before 0.7.0 keep two rungs until their next splice.

On real processes, the promise check's part `breach` now holds P9 at seed 601953, where 120 victims had paid over 15,000.
