# A second heir split the vote

Found by a tester of the fix in [1400](1400-a-slow-heir-kept-out-a-sound-one.md), which brought it in. No release has it.

**Showed.** A leader lost the chain while all disks were slow, its own the slowest. A new leader took 8 to 18 s, where 0.6.1 took 4 to 5.5, and payees waited 30 to 43 s.

**Cause.** The second follower was told to stand while the first was storing its own vote. Each voted for itself, so the election waited for the old leader's disk. 1400 had measured only equal disks.

**Fix.** An heir that has been told to stand is displaced only if the leader's last fsync, and its write under way, took under 0.5 s, or less time than that heir has stood. Otherwise the second is ignored, as in 0.6.1.
An heir that is still catching up is displaced as in 1400: it has not voted, so nothing splits. The limit of 0.5 s alone would let a hung heir keep out a sound one whenever the leader is a little slow.

**Tests.** `a_second_heir_leaves_no_election`, and against too strict a rule `a_leader_quicker_than_its_heir`.

**On real processes,** in a debug build on an overloaded machine. The figures of 0.6.1 are from a release build, and mostly the tester's.

| disks in ms, the leader's first | runs | to a new leader | longest wait | longest wait in 0.6.1 |
| --- | --- | --- | --- | --- |
| 4800, 1000, 1000 | 8 | 4 to 5 s | 26 to 33 s | 27 to 29 s |
| 3000, 1000, 1000 | 8 | 4 to 6 s | 27 to 33 s | 24 to 27 s |
| 4500, 1500, 1500 | 5 | 7 to 8 s | 36 to 41 s | 34 to 37 s |
| 1400's: one follower at 2400 to 4500 | 11 | at once, when the sound one is named | 13 to 19 s | 19 to 44 s |
| 1291's: all 800, the chain slow or cut off | 6 | 3 to 4 s | 32 to 38 s | 32 s (two runs) |
| 1291's: 3500, 700, 700 | 4 | 3 to 4 s | 30 to 46 s | 29 s (one run) |

Each election was won in the next term. Six runs of the first two rows had payments over 30 s, with no second heir and with the script up to 0.65 s behind. They were not repeated in a release build on a quiet machine.

**Cost.** If the leader's disk takes over 0.5 s and a still slower heir was told to stand only just before, that heir wins, as in 0.6.1. In a nearly idle simulated group that took up to 2 s longer than with 1400's rule, on average. None in format.

**Open.** A slow leader with one hung follower never hands over to the sound one, as in 0.6.1 (`a_slow_leader_with_one_hung_follower`). The same tester saw waits of 52 s at 3.5 s for an fsync.
The leader counts its disk as slow only when an entry commits without it, which takes both followers. No fix was tried.
