# A second network took the first one's units

Bug: chain 8

Units are named for the node alone, and the check for another network looked only under `--root`. So a second network's `apply` replaced the
first one's units, and its `stop --force` stopped them.

Every command that touches a host now reads its units first, and refuses if one starts a program under another root. A check in `install.sh`
alone would have left `stop`. Cost: one more remote command for each host.

Test: `installing_gives_a_host_its_nodes_and_takes_away_one_that_has_moved`.
