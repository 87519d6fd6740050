# A restore that was refused had taken over

A lead of a tester of the clients, proved on real processes.

**How it showed.** `restore --directory` on a read-only file failed over a mistyped name. The file was then *restoring*, so its next sync would close the channel and turn the true file read-only.

**Cause.** Only a writer can take a directory, so the takeover came first, and the directory was read after it.

**Fix.** It is read first, and its signature and network are checked.

**Test.** `a_restore_that_refuses_its_directory_takes_no_copy_over`. Its first draft's two networks had the same key.

**Costs.** None. A directory of the wallet's own network that has dropped a tower group is still refused only after the takeover.
