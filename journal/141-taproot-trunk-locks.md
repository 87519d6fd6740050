# Trunk locks stay P2WSH

**Problem.** [025](025-p2wsh-outputs.md) chose P2WSH from the cost of one output, and never built the
other way. Taproot would make a lock's spend show only the branch that it takes, and would spare the
trunk a second signature scheme.

**Built.** Commit `96a0157` gives each trunk lock a success leaf and a timeout leaf. The channel crate's
closes pass through the consensus library with it.

**Measured.** `compare --sides awake`, three runs of each in turn, at a load of about 57. CPU in µs of
the two relays together, for each payment. Runs that the load slowed are shown as they came.

| Payments in a batch | P2WSH | Taproot |
| --- | --- | --- |
| 1 | 1,606, 1,142, 1,594 | 1,300, 1,179, 1,176 |
| 5 | 355, 272, 317 | 319, 321, 320 |
| 25 | 136, 94, 97 | 146, 146, 146 |

Between the undisturbed runs the difference is 35 to 52 µs: one tweak at each relay for each lock. That
is the best case, where a lock lives in one state. A lock whose payee has vanished stands for hours, and
would be tweaked again at every update unless each relay kept its key in memory.

**Chosen.** P2WSH. Locks reach the chain only when a trunk is forced closed, so nothing that Taproot
saves there repays a cost on every payment. Stored trunks would also have needed both forms for good.
