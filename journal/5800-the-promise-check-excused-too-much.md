# The promise check excused too much

A review of the checkers found excuses that covered more than the bugs behind them. Each such case was already counted as broken, but a new bug could pass for a known one.

| Excuse | Now |
| --- | --- |
| A late refund, after any close in an upgrade | The close must follow the order, and precede the payer's first sync with the new release. The delay must be at most two penalty windows. So PC1's waits of about 600 blocks have no excuse. |
| History lost, as the phone had no diary | Only before that first sync, which was read too early. An outage no longer excuses it. Restores that 0.6.2 made are judged again. |
| A close with no lock, beside an outage of towers | It counts as broken. It had passed. |
| A refund before the cutoff, in an upgrade | Only for an order of the old release. |
| A lost phone's rejection | Only that line is set aside, and only if the user gave the order to another phone. |
| *Elsewhere*, for a payer that was ever restored | The restore must follow the order. |
| Two payments for an order, after its trader's close | Only after a restore. |
| A close after a reorg took a top-up's coin | Only after a reorg of two blocks or more. |
| `queued` after a close; `corrected` lines; a closed payer that hears late; an unsaved payment past its expiry | None. |

Two parts gave no verdict. `replaced` did not empty its relay before removing it. `stalls` woke its payees before their deadline, once [that had moved](5502-closes-that-waiting-would-have-avoided.md), so its blocks now come twice as fast.

Tests: three more lies in the part `upgrade`, which the earlier judge missed.
