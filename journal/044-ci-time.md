# The time that CI takes

**Problem.** CI must finish in 15 minutes on 2 cores from a cold cache, and dependencies are optimized even in
test builds, because signatures and storage are too slow without.

**Measured,** pinned to 2 cores of a busy machine, once each, with the crates already downloaded:

| tree | clippy | test build | tests |
| --- | --- | --- | --- |
| before the relay | 3 min 39 s | 2 min 29 s | 58 s |
| with the relay and the commands' tests | 4 min 2 s | 2 min 38 s | not all run: one failed |

The largest single costs are C: aws-lc 53 s, SQLite 38 s, libbitcoinconsensus 17 s. About 200 s of 708 go to crates
that run only at compile time (`syn` twice, the derive macros, `cc`), which the `"*"` override optimizes too.

**Choice.** The profile stays as it is. Exempting those crates takes a list of a dozen names that goes stale, and
there is room without it. That is the first saving to take if CI nears its limit. `.ci/run` only turns off
incremental compilation.
