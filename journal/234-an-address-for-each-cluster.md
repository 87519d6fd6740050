# Each cluster and test has a loopback address

**Problem.** A reservation ends with its process, so a stopped cluster's port could go to any client socket. The replica's tests,
`relays add`, `remote plan` and the restarts in the chain's and the dashboard's tests also freed a port before using it.

| option | verdict |
| --- | --- |
| Have the test reserve a stopped cluster's ports | Linux refuses while the node listens, so there is always a gap. |
| Random ports below the ephemeral range | Two clusters of 20 ports among 22,000 collide about once in 55, by arithmetic. |
| A random address among 3.7 million in 127.0.0.0/8 | Chosen. Clients' sockets are on 127.0.0.1, and two clusters clash only with both the address and a port in common. |

A phone's UDP socket holds its port on every address, so the takeover tests use a port below the ephemeral range. In a cluster
such a socket can still hold a replica's UDP port for a while, which only delays the news of a takeover.
