# The time that CI takes, again

**Problem.** A browser, the bindings and three more crates took a cold run on 2 cores past 15 minutes. The machine had
loads of 30 to 90, so builds are given in CPU seconds. Each was run once.

| profile | test build | clippy | tests, CPU |
| --- | --- | --- | --- |
| Dependencies optimized through `"*"`, as before | 889 | 84, cut short by a lint | 225 |
| Everything at level 1, macros and build scripts at 0 | 834 | 118 | 117 |
| Everything at level 2, but our crates, macros and build scripts at 0: the profile now | 798 with clippy | | 246, with more tests |
| **The same at level 1 and with no debug information: CI now** | 666 with clippy, on more code | | 303, with more again |

`"*"` outranks the default that leaves compile-time code unoptimized, and `syn`, the derive macros and `protobuf`'s
generator were about a third of the build. Journal 044 had turned down a list of those crates, as it goes stale. Listing our
own instead does not: one that is forgotten is merely optimized. Level 1 for all comes out about even over a whole run,
and would optimize our crates at every edit.

**Linters** are installed ready built. `.ci/lint` takes 6 s with their installation, once they have been downloaded.

**More test threads than cores** was tried, since many tests only wait: 296 s with four on 2 cores, against 325 s for a few
tests fewer with two. One tower test then failed 8 of 14 times, against 0 of 10. In seven it had sealed 25 MB on the thread
that sends its keep-alives, which is fixed; in one it waited in vain. The gain is small, so the default stays.

**Total** on 2 cores: about 333 s of building, 325 s of tests, 8 s in the browser and 167 s for the bindings, the last three
on cores that others shared. That is 14 minutes before Debian's packages and `.ci/deployment`. It is a sum of parts: no
whole run was timed on an idle machine. The CPU time alone would fill 2 cores for 10 minutes, so the next saving has to
come from building less, such as UniFFI's generator, or from overlapping the tests that wait.
