# Fewer packets to towers gained nothing

**Problem.** At the storm's peak each of 40 relays talks to 60 towers, so a packet carries few messages. The shape `mesh` of `tools/measure/shapes.py` gives each link that traffic, with 12 relays and 8 towers.

Two designs were built, as switches on a branch that has since been lost.

- **A gateway.** A relay sends a group's frames to one of its towers. That passes them to its mates, and returns the answers together once three towers have answered. Each answer is still its tower's own.
- **Shared packets.** A tower holds answers that no payee waits for until it has another for that relay, for up to 150 ms. The relay's gap rises from 100 to 150 ms.

All three played at once, at 342 payments a second, one time, on a machine with a load over 150 and a shared disk. The audits were clean, and the script lagged by 0.5 to 0.7 s, so the waits are rough.

| for a payment | as it is | gateway | shared packets |
| --- | --- | --- | --- |
| Leaders' logic and sockets, µs | 3,641 | 3,520 | 3,611 |
| Towers, µs | 1,735 | 1,885 | 1,751 |
| All servers | | +0.2% | −0.4% |
| TCP segments at towers' sockets; one between mates counts twice | 15.9 | 20.2 | 13.9 |
| Wake to paid p50, ms | 1,628 | 1,693 | 1,661 |

A second run, in memory, was starved: it lagged by over 40 s, and gave +34% and +7%.

**Decision.** Neither is taken. The gateway moves work from relays to towers, and adds two beats to each question and each claim. It would also need a way round a dead gateway,
and a relay's word that room is earned counts only on its own link. With 40 relays to a tower, more would share each packet between mates, so it may do better at full size. That was not measured.

## Where a tower's CPU goes

`perf` on 0.8.0, in the shape `storm` at 825 payments a second, on a disk. The rows overlap a little.

| | share | since |
| --- | --- | --- |
| Sockets and Tokio | 14% | |
| Allocating and freeing | 13% | |
| A channel's first upload: two signatures and a key agreement | 11% | A short run has too many of these |
| Fsyncs | 10% | |
| The map of unsaved changes, and saves | 9% | Fewer pages, by [9071](9071-one-page-for-an-update.md) |
| Reading diaries' rows | 8% | Mostly gone, by 9071 |
| Searching for the shelf that a first question is about | 6% | |
| Grants | 4% | Gone, by [9072](9072-a-grant-goes-out-once.md) |
