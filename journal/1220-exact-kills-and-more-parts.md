# Exact kills, more parts and two rules of the promise check

The faults are those that testers found in 0.6.0.

| part | on 0.6.0 |
| --- | --- |
| `cut-short` | P22: six deposits follow an old `leave`, and 16 shops' money is left behind. P20: two restores revive a `leave`. P9: three balances lack a receipt |
| `leader-disk`, `leader-log` | P3: seven, and all, of twelve payees wait over 30 s. A first draft of `leader-disk` had no top-up, and held with waits of 17 s |
| `replaced` | P3, P26: none of three sleepers finds the new relay |
| `slow-leader` | P3: 28 payments wait until the link mends |
| `slow-towers` | P4: none of ten breaches is punished |
| `void-splice` | P1, P3: the channel is frozen |

**The probe of repeats had gone blind.** Since [1028](1028-a-report-and-a-power-cut.md) its 150 kills come before the gap. Fifty more that waited for the last write all missed: each command had
exited. P15 showed as held, though the gap is there. A preloaded library now kills a `pay` before each write of its report, which must never pay twice, and before its exit, which always does. Only the docs
excuse that one. 0.6.0 also pays twice at its last write. The 150 stay.

**Two rules were wrong.**

- P20 counted a `restore` whose six tries all fell in the 6 s for which the chain was killed. No design can restore then. A try that names the chain, while the check's own connection is refused too,
  no longer counts. The check waits for the chain, and the restore must then succeed in its other tries.
- P8 did not know the close over a top-up's void coin, which "Who closes" lists. It takes one only if two top-ups of one relay began in the blocks of a reorg, a close then beat the first,
  and the second phone has received nothing since. Two planted lies test that.

A review kept the first change, and undid the second's effect: the promise's list allows no such close, so it now counts as broken, with only the docs for an excuse.

**Not done.** `tallyfern-check` calls that close needless too. `void-splice` rests on its timing: on a starved machine it may void nothing.

**Cost.** A sixth wave, of under two minutes.
