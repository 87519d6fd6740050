# Four tests of old releases failed together on a busy machine

Found by CI on 41e11c3b, at a load of over 200. Each failed to decrypt a fixture's directory.

**Cause.** The tests copied each fixture to one name, and opened it, which converts it under the wallet's lock. A child that another test had forked, and that had not yet started its program,
still held that lock when the file was closed. Since [1503](1503-a-reader-removed-an-open-wallets-log.md) a connection then leaves the log alone, and the next fixture was copied beside it.

**Fix.** The test was wrong to put one file beside another's log. Each copy now has a folder of its own, and no assertion changed.

**Shown** by delaying each start of a program by 0.3 s, with `strace -f -e inject=execve:delay_enter=300000`. In 80 s, three tests failed so before the change, and none after it.
A first try, with 32 threads on two cores, did not show it.
