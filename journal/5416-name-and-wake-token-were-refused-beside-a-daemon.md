# `name` and `wake-token` were refused beside a daemon

An independent test of the connectors noted it by reading, as L6. Both opened the wallet themselves. They now run in the daemon, which also renews its invoice when the name changes. Test: `a_name_and_a_wake_token_are_set_beside_a_daemon`.
