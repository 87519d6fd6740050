# `sync` through a daemon succeeded with no link

An independent test of the connectors found CONN-7. The command trusted the daemon's last belief, which outlasts a dead link by seconds, so it exited with 0 while a payment waited.
It now has the daemon dial again, as it does every five minutes anyway, and waits for that session. Each such sync costs a handshake.
Test: `a_sync_through_a_daemon_succeeds_only_if_the_relay_answers`.
