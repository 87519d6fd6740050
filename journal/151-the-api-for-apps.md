# The API for apps

**Events.** The old callback came after the write and at most once, so a kill could swallow "received". Events are now rows
written in the step's own transaction, and stay until acknowledged. A listener interface was the other choice: foreign code
would run inside the sync, could call back into a locked wallet, and an exception in it would need a meaning. Polling with a wait has none
of that, and is the same in three languages. A relay can cause warnings without end, so only the latest of each kind is kept.
The commands still print as they did, and acknowledge nothing: replaying old events there would make scripts count twice.

**Blocking calls.** UniFFI can export futures, but each language then needs its own runtime, and cancelling a Swift task does
not reach Rust. A sync blocks, and takes a token. A `cancel()` on the wallet itself would race with a sync that has not started.

**Calls during a sync.** One mutex around the phone would make a tap on Pay wait for a sync of minutes. Reads have a second
connection to the file. A write asks the sync to let go between two turns, which costs nothing because the sync is safe to cancel.

**A wrong answer, found by reading.** A repeated `pay` compared the whole invoice. After a restore the payee is not known, and after the
payee moves its invoice differs, so a true repeat was refused as another payment. An app that then drew a new id would pay twice.

**Build.** With the generator as a feature of the bindings' crate, one check of it took 84 s on a loaded machine, since all
dependencies are optimized. It is now installed apart, unoptimized, at the version in the lock file. The crate is no default member.

**Times** through Python, release build, load about 30 on 32 cores. Medians of 20 calls in each of two alternating runs, in ms.

| call | under 50 payments | 100,000 payments and 300,000 unacknowledged events |
| --- | --- | --- |
| `open` | 7.2, 4.1 | 4.0, 4.2 |
| `balance`; `payment` | 0.04, 0.06; 0.03, 0.02 | 0.03, 0.06; 0.03, 0.02 |
| `history`, newest or oldest page | 0.07, 0.20 (a part of a page) | 0.41, 0.41 |
| `events` | 0.05, 0.14 (a part of a page) | 0.28, 0.29 |
| `pay` | 1.7, 1.6; worst 8.7 | 1.9, 2.8; worst 20 |
| `sync` on loopback | 8.1, 8.1 | 8.1, 7.7 |

Acknowledging all 300,000 at once took 0.27 s. The library is 9.2 MB stripped, for x86-64 without link-time optimization.
