# The servers' build runs to its end

Journal 9363 left `tools/build-for-servers.sh` with thin LTO and a storm for training, and nobody had run it so. a29114c7 ran on 32 cores of its own, beside a release build at the lowest priority.

| Step | took |
| --- | --- |
| The counting build | 3 min 43 s |
| The storm, and merging its counts | 1 min 5 s |
| The build by those counts | 2 min 46 s |

It gave no warning. Its program and a release build of 52e9eb8c then played `storm` at once, with data in memory and a fresh seed each time. All audits were clean, and the medians of the waits within 11 ms.

| Servers' CPU for a payment, µs | release | by profile | |
| --- | --- | --- | --- |
| No leader shared its work | 3,193 | 2,840 | **−11.1%** |
| The release build's leaders shared some | 3,315 | 2,857 | −13.8% |
| They shared much | 3,829 | 3,012 | −21.3% |

So the build's own gain is 11%. The rest is that a quicker logic stays below the load at which it begins to [share](9561-what-sharing-costs.md).

**One fault was found.** The script took any `llvm-profdata` on the path. Debian 12's is of LLVM 14, and Rust's is 22, so it would have failed only after the first build and the storm. The script now asks each for its version first.
