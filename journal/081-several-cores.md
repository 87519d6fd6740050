# One relay on several cores

## Problem

A relay's logic ran on one thread, so a hot relay gained nothing from a larger machine. In a profile of a leader under
`saturation`, proposing and taking steps were 68% of that thread's time, nearly all of it signatures and tweaks.

## Options

| option | why not |
| --- | --- |
| Shard the phones over threads | A payment's record, its trunk and its mail would be on different threads, and a turn would no longer be one atomic batch. Not built. |
| Queue each phone's messages behind its step | A close or a new hello would have to drain that queue first, in every place. Not built. |
| **Do the pure parts ahead, side by side** | Chosen. A step is examined before the turn's inputs are handled, and again if its channel has moved by then. A proposal stands at once, and is signed when the turn ends. |

Decisions keep their order, so the simulator runs the same code and a seed still replays.

## Figures

    tallyfern generate --phones 30000 --relays 2 --towers 6 --rate 5500 --seconds 14 --cycle-s 70 \
        --rtt-ms 50 --merchants 30 --held 50000

An idle 32-core machine, no link-time optimization, three runs of each in turn. All audits were clean. The last two rows
are from a second series. Each variant is a change of constants in `cores.rs` or `pace.rs`.

| threads, from this many jobs | pace | delivered a second | wake to paid p99, ms | pay to saved p99, ms | relays' CPU, s |
| --- | --- | --- | --- | --- | --- |
| None | old | 3,948; 4,176; 4,097 | 2,152; 1,940; 2,054 | 3,879; 3,464; 3,768 | 52; 51; 51 |
| 8, 24 | old | 4,483; 4,584; 4,491 | 1,734; 1,619; 1,676 | 2,735; 2,331; 2,587 | 72; 73; 72 |
| 8, 24 | quicker | 4,421; 4,685; 4,563 | 1,905; 1,551; 1,736 | 2,584; 1,920; 2,207 | 73; 75; 75 |
| 8, 8 | quicker | 4,653; 4,662; 4,634 | 1,604; 1,560; 1,702 | 1,973; 1,977; 2,192 | 76; 77; 76 |
| 8, 24 | quicker | 4,596; 4,680; 4,435 | 1,699; 1,617; 1,875 | 2,284; 2,134; 2,558 | 74; 75; 73 |
| 4, 24 | quicker | 4,351; 4,543; 4,532 | 1,963; 1,799; 1,778 | 2,772; 2,357; 2,418 | 68; 68; 68 |

Four threads from 24 jobs were kept, at the old pace. A relay with less to do never wakes them.

**The gain is about 10%, for a third more CPU.** The guess from the profile was up to three times. By then caches had cut the
signatures' share, and reading records from the store had added to the rest, whose profile is flat. The offered rate also
caps the gain here, as a phone stays only 3.5 s. A hot relay needs its tables and sockets split, which is the first option.

## What failed

- **The quicker pace** (80 µs an update and 10 a payment, for 200 and 20) is within the noise above. It was on main for 15
  minutes, until `overload` missed its target with it: claims' p99 was 2,224 ms, and 653 without it, one run each.
- **The first benchmark measured nothing useful.** It offered one relay 9,000 payments a second from phones that stayed for
  0.9 s. Most slept before they were paid, and the new code delivered 650–784 a second against 893–1,444 for 27862d2.
  That loss was not explained: beats and a deeper line may push more phones past so short a stay.
