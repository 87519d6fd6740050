# Sites

**Problem.** Placement knew only hosts, and dealt them out in turn. With nine hosts listed site by site, all six relays and all three
groups of towers lay wholly inside one site.

**Chosen.** A line of `hosts.txt` may end in `site=NAME`. One rule places every node, in `init` and in later commands: take the least loaded
host whose site has none of the family. A host with no site counts as a site of its own, and the rule then deals in turn as before.

| Question | Answer, and why |
| --- | --- |
| A bare third column? | No. The private address is optional, so a mistyped address would have become a site. |
| Some hosts with no site? | They are allowed while an older deployment is labelled host by host, but nothing is placed until all have one. |
| Too few sites? | The command refuses. Two nodes in one site would look like slack and be none. So a group of four needs four sites. |
| A label that puts two of a family into one site? | It is taken, as it is the truth about a running network, and `status` names the family. |
| Should a site that cannot be lost fail `status`? | No. The one chain is always in some site, so `status` would never pass. |

Replica 0 wins a relay's first election, so with sites each relay's hosts are rotated by its number. Otherwise the first site would have every leader.

`status` judges by the nodes' state now: a family needs a site if it has more sound nodes there than it has slack. While one site is down, both others
are needed.

`deploy replace-site` starts a lost site's towers, waits for their copies, and then starts four replicas at a time. Four is a guess, and
was not measured on a slow link. It stays a command, as nothing here can know that the old machines are dead.

**Left.** The dashboard and the alerts know no sites. Nothing warns of two "sites" that are in one room. A replica cannot move, so an older
deployment mends a relay by pointing a host's name at a machine in another site.
