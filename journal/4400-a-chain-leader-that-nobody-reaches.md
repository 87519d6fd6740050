# A chain leader that nobody reaches

**Found** by an independent test of the servers (CORE-1). The host of the chain's leader lost its public link and kept its private one. The leader mined on, nobody could read the chain, and an awake payee's payment was refunded.

**Cause.** Followers passed their callers only to the leader's public address.

**Fix.** After 200 ms a follower also brings the caller through the leader's Raft port, with the ferry that relays use. A leader mines only while a follower has that link, so whoever reaches that follower reaches the leader.
A hand-over was the other choice, and was not built. It needs a guess at whose link is bad, loses the mempool, and can go back and forth when only the path between two hosts is cut.

**Test.** `followers_serve_though_only_their_raft_links_reach_the_leader`.

**Cost.** During the fault each new connection takes 200 ms more, and callers share the private network with Raft. A leader of 0.7.0 takes no such callers.
