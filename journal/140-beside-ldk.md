# Measuring beside LDK, and what the profile showed

**Problem.** The CPU targets are ratios to LDK, and the machine's load moves any one timing by 40%. So both
sides run in one process, in turn, and are charged the thread's own CPU time.

| Choice | Why |
| --- | --- |
| LDK from its public API, not its test utilities | Those add checks that a real node does not make |
| `MonitorUpdatingPersister` on a map | Our relay's time includes encoding its records, so LDK's must too |
| The fuzzer's world for our side | It has one queue and no Raft or checkers, so a party's work is one call. The simulator has both |
| Amounts of 4,000 to 8,000 | With 1,000 to 5,000, LDK counted some as dust and refused a batch of 5 |
| A `waking` side | LDK's nodes never sleep. Ours do, and that should cost what it costs |

The two worlds were not merged. They now share the reading of a relay's stored channels, which was the
one copy of a format; the rest differs in whether time and faults exist.

**First result.** 3.7 times less than LDK singly and 10 times less in fives, before any tuning. Curve
arithmetic was about 75% of our time, SHA-256 8%, and the allocator 4%.

## What was cut

| Repeated work | Now |
| --- | --- |
| A phone tweaked each Taproot output up to four times: to foresee it, sign it, and make two records | `Terms` remembers the last 8 |
| Each update walked the shachain from its seed three times, about 45 hashes each | It remembers where a stretch of 32 states begins |
| Each signature check parsed the other side's key | The channel keeps it parsed |

A cache for the whole thread would have been less code. It would also have let a phone use its relay's
tweaks in this very comparison, so each channel has its own. Nothing stored changed.

µs for each payment, three runs of each in turn, at a load of over 100:

| | Before | After |
| --- | --- | --- |
| Singly, awake | 2,596, 2,495, 2,525 | 2,039, 2,057, 2,014 |
| of which the relays | 1,211, 1,167, 1,178 | 1,015, 1,022, 1,000 |
| Singly, waking | 2,961, 2,982, 2,939 | 2,563, 2,564, 2,534 |
| In fives, waking | 739, 736, 735 | 658, 659, 650 |

The last run had five rounds, on amounts not used before, at a load of 36 to 49. Median and range:

| | LDK, µs | Awake, µs | LDK ÷ that | Waking, µs | LDK ÷ that |
| --- | --- | --- | --- | --- | --- |
| Singly | 9,135 (8,964–12,991) | 2,140 (2,033–2,862) | 4.4 (3.5–4.5) | 2,651 (2,552–3,141) | 3.5 (3.4–4.1) |
| In fives | 6,447 (6,431–6,508) | 548 (547–550) | 11.8 (11.7–11.9) | 653 (650–656) | 9.9 (9.8–10.0) |

Handshakes would add 699 µs singly and 138 in fives to `waking`, and towers 105 and 20. With both, a single
payment between sleeping phones is 2.6 times cheaper than LDK's between connected nodes.

What is left on the relays is close to the signatures themselves: a single payment needs 11 made, 11
checked, 4 tweaks and one ECDH, which is about 700 µs at this machine's 21, 31, 23 and 20.

## What gained nothing, or too little

| Tried | Result |
| --- | --- |
| mimalloc and jemalloc, preloaded into a cluster at 400 payments a second, three rounds side by side | Relays' CPU in s: glibc 9.2, 8.6, 9.0; mimalloc 9.3, 9.0, 9.0; jemalloc 9.2, 8.7, 9.0. Both used more memory |
| mimalloc in the `saturation` scenario, twice side by side | µs a payment: glibc 1,543, 1,476; mimalloc 1,559, 1,504 |
| libsecp256k1 with `-O2`, `-march=x86-64-v3`, more inlining or no vectorizing | Within 8% either way |
| A tweak as a generator multiplication and an addition | 22.4 µs against 23.1 |
| P2WSH for vaults with holds and small claim locks (on paper) | 4 tweaks fewer, but ECDSA signs slower: under 70 µs, for a second form of every script and record |
| Storing a phone's keys with its towers (on paper) | About 65 µs a wake, for a stored format |
| Tuning an opening (on paper) | About 400 µs of curve work on both sides. 2 million are half a minute on 32 cores |

**The wrong guess** was that this is where a server's CPU goes. In a profile of a whole cluster, the relays'
logic was 15%. Sockets, replication and wake-ups go by the number of messages and commits, so
[143](143-fewer-steps.md) cuts those.
