# A library that an app can ship

**Problem.** Every call of the bindings blocked, causes were English text, and deadlines were block heights. An app had no log, no way to show
the network's currency, and had to guess when to sync.

## Async calls

| option | finding |
| --- | --- |
| UniFFI's `async fn` | Rejected after reading 0.33's templates, and not built. The generated Kotlin would need kotlinx-coroutines, so 0.6.2's compile command would fail. Swift's futures ignore a task's cancellation. Kotlin and Python free a cancelled future at once, so a sync that follows could find the wallet `Busy`. Futures are polled on the caller's thread, so the library would need threads for its writes anyway. |
| One small file in each language | Chosen. It runs the blocking call on another thread, turns the task's cancellation into a `Cancellation`, and waits for the call to stop. `events` and `find_deposits` now take a `Cancellation` too. |

The cost is a thread for each call under way, and a Swift file that no compiler has seen.

The first Python version had two faults. A wallet whose opening was cancelled stayed locked, as the exception's traceback held it: a test found that.
And Python joins a pool's threads at exit, so a forgotten sync would have held the process for its whole budget. Both now have tests.

## The rest

- **Causes** stand beside the text, which programs already read. `WalletError` stays flat, as fields would change its messages. `OpenRefused` and `Warning`
  still have only text, which is all that the wallet stores of them.
- **Times** are counted from the last height that the wallet has stored, with the phone's time of it. They need no new stored field, and decide nothing.
- **The hint** has no counter of failures, which would be lost whenever the system ends the app. A pause is as long as the history has been quiet, between limits,
  so pauses double by themselves.
- **The log** passes on only this project's lines, and only fields whose names are listed. The chain's refusals are left out, as they name coins and amounts.
  Searching lines for secrets was rejected, since it misses each new kind. The callback may fail, because a panic there would halt the wallet.

## Android

Neither Debian nor conda-forge offered the NDK, and conda-forge's standard library for Android stopped at Rust 1.93.1. So it is built from source.

| check, from cold, once each on a busy machine | CPU time |
| --- | --- |
| `cargo check`, with the C compiled by Zig against musl | 396 s |
| The same, with build scripts overridden | Fails: `aws-lc-sys` needs its script |
| The same, with a C compiler that does nothing (chosen) | 182 s |

The chosen check fails on a planted `use std::os::linux`. `.ci/android size` compiles and links all of it against musl; `docs/apps.md` has the size.
