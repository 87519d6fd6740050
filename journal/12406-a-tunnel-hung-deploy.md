# A tunnel hung `deploy`

A test of mismatches with outside components gave `--ssh` a command that left a tunnel running. `deploy` never ended, whatever `--wait` said.

**Cause.** The time limit covered the child, and not the reading of its pipes, which the tunnel kept open. `tar` could hang in the same way on the pipe that fed the script.

**Fix.** A script's input and output are files with no name, so there is only the child to wait for. Hosts are also asked at once, so the waits for dead ones do not add up.

**Test.** `deploy_ends_though_its_remote_shell_leaves_a_tunnel`, which was expected to fail.
