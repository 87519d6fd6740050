# A drain could not be called off

An independent test of the operator's tools found it (c3-servers-4). During a drain, `status` advised `deploy apply`. That was refused, and the old program could then no longer use the folder.

**Cause.** `status` took the draining replicas' serial 0 for an old directory. `apply` wrote the hosts' files before it looked for an old release.

**Fix.** `status` leaves those replicas out, and `apply` looks first.

**Test.** `an_apply_that_is_refused_while_an_old_release_runs_leaves_the_folder_to_that_release`.

**What is left.** An `apply` that is refused after the stop has written those files. The new program can then start, drain and upgrade the network, but only the copy of the folder from the changelog's step 9 serves the old program.
