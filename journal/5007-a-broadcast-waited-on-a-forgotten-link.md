# A broadcast waited on a forgotten link

- **Found.** By an earlier test of the core (K42). After a firewall had forgotten a server's idle link to the chain, a broadcast failed after 20 s.
- **Cause.** A silent link looked like a busy chain, which must not get the request twice.
- **Fix.** A busy chain's kernel still acknowledges bytes. So a server's reused link ends if bytes go unacknowledged for 3 s, or for twice what its last page took. The request then takes a new link, which has no such limit.
- **Test.** `a_broadcast_takes_a_new_link_if_a_firewall_has_forgotten_the_old_one`.
- **Cost.** If the chain reads nothing of a large request for 3 s, that request is sent once more.
