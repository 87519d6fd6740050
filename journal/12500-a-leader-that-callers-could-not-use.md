# A leader that callers could not use

**Found by** an independent test that gave one node after another a lasting fault. A leader of a relay or of the chain kept the lead while nobody was paid, if its host dropped new connections, or if its public port lost packets of over 1,400 bytes.

**Cause.** A replica judged only itself, and by links that were already open. Detours need new connections too, and a small greeting passes a wrong MTU.

## The fix

Every 2 s each replica *knocks* at the others' public ports: a new connection, a small exchange, and then one full packet each way. Three like outcomes in a row make a door *open* or *shut*.
A leader whose door is shut for all its followers hands over to a replica whose door is open. For any cause that can wait, no lead moves to a shut door, so it does not go home to one.

Hand-overs must not spread a jam, and strangers must not move the lead. So a failure counts only if the path itself has dropped something, and only that path:

| what the knock meets | verdict | why |
| --- | --- | --- |
| No connection | Fails | The kernel answers, whatever the load |
| A connection, and no small answer | None | The server is busy, hung or of 0.9.0. Load would go with the lead |
| The small answer, and no large one | Fails | |
| A failure while pings on the Raft link to that machine are late | None | The network is full |

Where no replica can reach another's public address, all doors are shut and nothing changes. Findings travel only while a door is shut, in a new message that 0.9.0 logs and drops.

**Not built:** a knock by UDP. Phones get round a dead UDP port by TCP in 3 to 9 s. Nor does a follower of the chain pass large answers through the Raft port, as the lead now leaves instead.

**Cost.** About ten packets for each knock, so 30 a second for a group of three. A dead public port now costs a hand-over, where detours carried all its callers.

## Three faults of a dial

- **A phone was locked out after one detour.** It stored half of that slow dial as its round trip. Its next dial then wanted a detour only after 6.5 s, but its tries came at 6 s and after its end. A pause now ends when the detour is due. The stored time was left alone: it is at most 3 s, and the first pong corrects it.
- **Where datagrams pass only outwards, the leader hung up just after the greeting.** Its 15 s ran from the datagram, and TCP came up to 14 s later. They now start again with a pipe, for at most 30 s in all.
- That wait for TCP had added the dial's patience to its pause of 2 to 8 s. It is now the longer of the two, so at most 9.5 s on a slow link too.

**Tests.** `simulated/doors.rs`, `chain/doors.rs`, `a_leader_whose_public_port_refuses_gives_way`, `a_follower_that_has_refused_is_asked_…` and `a_pipe_that_follows_a_hello_…`.
`a_leader_that_only_its_followers_reach_…` hid its leader by moving its port, which now moves the lead. The listed port now takes connections and drops them. Its assertions are the same.
