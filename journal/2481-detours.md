# Detours in place of the lookouts

**Problem.** A lookout asked whether a link existed, and answered with an election. A slow link exists, so a leader 2 s from its towers paid a third as
many for as long as that lasted. A liar could call elections, which needed pauses, and those kept honest cuts waiting. Nothing noticed a leader that phones could not reach.

**Chosen.** Followers copy bytes, below Noise. A dialler decides for itself, by racing handshakes, so a liar disturbs only its own link.

| Question | Answer, and why |
| --- | --- |
| Detours to the chain too? | No. The chain does not lie, and every heir needs it, so it [moves the lead](2480-who-leads.md). Its client is unchanged. |
| Time real requests? | No. They include the far side's commits and backlog, which no path mends. The link layer answers a ping. |
| Have followers forward a repeated hello? | No. A follower cannot tell a slow phone from a cut one, and would hold a socket for each. The dialler asks, over TCP. |
| Forward to the leader's public port? | No. That may be what is broken. Tunnels use the Raft port, which must work for it to lead at all. |
| Model detours in the simulator? | No. It does not run the link layer, so a test would test the model. There a cut lasts until it is mended. |

At first a sound detour was also replaced by any other that won a later race. Two that were alike then took turns, and each change reset the link.

**Measured** with `scenario bad-links` at a load average of 24. With the leader alone 1.2 s away, the longest wait was 2.8 s for its towers, 2.0 s and 1.8 s for a peer
on either side, and 0.6 s for the chain. From 5 s after each fault it was 0.4 s.

**Cost.** A leader pings each server that it has dialled once a second. While a server is dead, each leader's followers dial it every 2 s.

**Tests that went** from the simulator's `cut_leaders`: all that expected a hand-over for a peer, a tower or phones. `links::detours`, `hidden_leader` and
`a_leader_that_alone_loses…` guard those promises on sockets. Three were of a peer whose logic answers the followers and withholds from the leader. Only a liar does that,
and it now moves nobody: `liars_move_no_leader`.
