# One loop, and idle phones

**Problem.** A relay seated 17,000 phones, each with a task, a timer and a channel. In a profile of a small headline run, Tokio and `net` were 13% of a leader's thread.

**Chosen.** Only a handshake has a task. One loop with one timer then serves all connections, and Linux moves their datagrams with `recvmmsg` and `sendmmsg`.
A listener seats 120,000, of which 17,000 may have a TCP socket. Segmentation offload was not tried: most flights are one or two packets.

The example `idle_phones` has 100,000 connections, each of which pings every 20 s. Old and new ran in turn, on a machine with other work.

| the listener | a task each | one loop |
| --- | --- | --- |
| Bytes for an idle connection | 5,576; 5,575; 5,574 | 2,124; 2,128; 2,136 |
| µs for a dial | 200; 195; 196 | 183; 199; 185 |
| µs for a ping of three packets | 28; 33; 24 | 29; 24; 26 |

**The loop saves memory, and no CPU that these runs can show.** I had expected a third. It also goes on acknowledging while the owner is behind, where a blocked task made its phone send again.

**100,000 phones at a real relay were not reached.** A script woke 1,670 a second at one relay, at a load average of over 120. The leader grew from 158 to 324 MB for the first 46,000,
which points to about 520 MB for all. Then the fleet fell over 20 s behind and never recovered, in both runs, so neither has an audit. Half of its CPU was in the kernel's search for a
free TCP port, `__inet_hash_connect`, as every late dial also tries TCP. A limit on a process's TCP dials would avoid that, but would spare the servers a load that real phones bring. More source addresses would not, and are untried.

**Pings.** Each one looked its session over and waited for a commit. The transport now answers a phone that has said nothing else for 15 s, and the pong needs no
acknowledgement. A phone that awaits an answer still pings the logic, and so notices a hang. The simulator uses the same rule, in case the logic relied on pings.
A new leader calls idle phones at 200 a second, and not 1,000. Neither change was timed by itself.

**Links between relays** ended after one silent second. They now last 6 s, and the dialler gives one up sooner only if a new dial is answered while the old link stays silent.
`TCP_USER_TIMEOUT` was rejected, as it also ends a link whose busy peer has a full buffer. The simulator and the tests in `liveness.rs` keep the 1 s.

**The fleet was not made cheaper.** In scripted time, wallets take 52% of its CPU, the transport about 17%, the runtime 16% and payees' invoices 3%. No function has over 6%.
Scaled up from a profile at a hundredth, half the headline needs about 19,000 core-seconds for its set-up and drain alone, or ten minutes of 32 cores.
So the run that was given up after 860 s may only have needed longer. It was not run again.

**A payer's 8,192.** A relay counted all of a payer's records, also those whose holds lay in a close. The limit now counts the open channel's holds.
Records have a bound of their own: 8,192 for the open channel, for each close, and for ended payments.
