# Outages that the product caused

A field test of 0.8.0 found seven ways in which a sound host or a slow service stopped nodes or `deploy`.

**Look-ups (F1).** A replica tried its mates' ports through Tokio's own `connect`, whose look-up runs on the eight threads that disk work
needs, and cannot be cancelled. With silent name servers a failover took 74 s or more. Every dial and every bind now goes through `names`,
and a failed look-up gives no verdict on a port. A second pass of Clippy forbids the other calls. It is a pass of its own, as tests dial
literal addresses in dozens of places, and one `clippy.toml` would have needed an exception in each.

**The install (F2).** It closed `data` while it made the nodes' folders private, which shut running nodes out for 6 to 131 ms. It now never closes
it. The price is paid once, in an upgrade from a release whose nodes shared a user: their folders can be entered for that moment.

**Shared disks (F4).** A unit gave its node all that its folder led to. `apply` and each start now check the names at the folder's top against those
that any release writes. Two other rules were weighed. A marker file fails for every existing disk. Ownership cannot tell a restored backup, which
root owns, from a stranger's files. The list's cost is that a new kind of file must be added to it, which the tests that apply twice will show.
A start that fails the check only skips the take-over, so a stray file never stops a node that already owns its disk.

**Hung hosts (F5).** Each script has a deadline, and a host that misses it is not asked again in that command. Without that memory, `stop --force`
would wait once for each of its three questions. The upload's deadline grows with the program's size.

**Login shells (M2).** Every script is wrapped in `sh -c`. The tests' stand-in for ssh now fails on an unmatched pattern, as zsh does.

**A busy chain (M3).** `TCP_USER_TIMEOUT` also ends a link whose peer's window is shut. It is now set only for a flight that fits a window. Dropping it
for large flights alone would cost 20 s on a link that a firewall has forgotten, so a large flight takes a new link if the old one has been idle for 10 s.

**Kernel limits (M5).** `apply` names those that are too low, and a server logs small buffers. It does not refuse, as Linux's default is too low and small
networks run well on it. It does not set them either: they are the whole host's, and `SO_RCVBUFFORCE` would need `CAP_NET_ADMIN` in each node.
