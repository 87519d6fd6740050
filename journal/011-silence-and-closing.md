# Silence, crowding and closing

**Whose silence is it?** Servers must notice a hung peer in a second, on machines so loaded that they stall
themselves. With one plain timer, a stall of ours ends in a false alarm: the test that blocks both ends for 2 s
fails that way. The timeout is now three sleeps, each started when the last one woke, so any stall uses up
only one. It runs only while we wait on the socket, so a full event queue counts for nothing. The test of a mute
peer takes 1.06 s from start to end (one run). Keep-alives of all links share one beat, to wake the process
less often; that gain was not measured.

**Pending handshakes.** Refusing newcomers at the cap would let 1,024 silent sockets shut a relay. Evicting the
oldest at once would hit honest peers in a burst, since accepting is faster than shaking hands. So the listener
waits for a place, and meanwhile drops those that have been silent for 250 ms. Without that, the test's newcomer
times out. A flood of more than about 4,000 silent sockets a second still fills the backlog.

**TIME_WAIT.** A fleet dials thousands of times a second from 28,232 ports, and whoever closes first normally
holds its port for a minute. A bare reset avoids that but can lose the last frames. So the closer sends FIN and
waits, and the other end resets once it has read that far. After each benchmark run of 60,000 closed dials,
`/proc/net/sockstat` showed no socket in TIME_WAIT. An ordinary close was not measured. The price: a process that
exits without `shut_down` may lose frames that its kernel still held.

**Abandoning.** An abandoned socket is read and discarded rather than left unread. The peer sees the same
silence, and we see its close, which frees the descriptor early. Its kernel still acknowledges, so this imitates
lost coverage for the peer's program but not for its TCP.
