# A node could read its neighbours' seeds

- **Found.** By an independent test under real systemd (OUT-5).
- **Cause.** All nodes ran as one user, which also owned `data`, where the install followed links as root.
- **Fix.** Each node has its own user, and root owns `data`. A link there that root does not own is refused. Each unit takes its own disk as it starts, so the install leaves a running node's files alone, and a disk that is put back also works after a reboot.
- **Test.** `assert_nodes_are_kept_apart`, with real users when the tests run as root. The deployed network's test also puts disks back, and replaces two tests that only listed the arguments of `chown`. The fix was not run under real systemd.
- **Cost.** A host has a user for each node. Nodes that run keep the old user until `deploy restart`.
