# A statement read all later history

**Found by** a test of the limits. The statement of an empty past day read 462 MB at 400,000 lines.

**Cause.** A statement counts back from the present balance, and amounts are sealed, so it opened every later line.

**Fix.** The writer keeps a sealed sum for each 256 numbers whose payments are all finished, with their first and last date. A statement takes a run that began after its period from the sum. Triggers drop a sum when any row of its run changes, so no writer has to know of them, and a missing or damaged sum only costs the reading. An upgraded or inherited file gets its sums at its first write.

**Not taken.** A balance for each day would have to follow restores, revisions and clocks that are set back, in every time zone.

**Cost.** Each payment is read once more when its run is summed up. A statement still reads one sum for each 256 lines, each later refund, and the runs that have open payments.

**Tests.** `statement/tests/long.rs`.

## The other commands

With 4,000 and 40,000 payments, before and after a restore, these took the same CPU and read about the same: `sync`, `balance`, `history`, `events`, `invoice`, `order`, `pay` with and without an id, `cancel`, a small `pay-batch`, `batches KEY`, `token`, `support-code`, `deposit` and `purse`. Backups and `restore` grow with what they copy.

Two still read more than they print. `history --status` with a rare status took 0.04 and 0.29 s, as statuses are sealed. The list of `batches` reads each row's payment, and took 0.18 and 2.2 s.

`hand-over` turned a phone read-only though its estate would be over the 1 GiB that `inherit` reads. It now weighs the papers first, if the file is that large.
