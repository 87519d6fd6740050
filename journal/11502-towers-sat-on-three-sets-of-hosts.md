# Towers sat on three sets of hosts

**Found by** reading the plan of the full-size run. Each tower went to the least loaded host, so on 12 hosts the 15 groups sat on hosts 1 to 4, 5 to 8 and 9 to 12 in turn.
A lost site stops a third of the groups, whose claims go to the next. So three hosts then saw two thirds of all claims, three saw one third, and two saw none. Towers' links are the largest part of a server's packets.

**The fix.** A second pass keeps each tower's site, and chooses its host by the claims that it would have, summed over each site's loss. It also keeps a group off the hosts of the one before it.
The table is by count, for 15 groups on 12 hosts, with the worst site lost.

| | the busiest host's share of claims | phones that one more host leaves with neither group |
| --- | --- | --- |
| As it was | 67% | 33% |
| Hosts that have seldom met in a group | 60% | 40% |
| By claims alone | 47% | 47% |
| **By claims, and apart from the last group** | **47%** | **27%** |
| The same, with exactly five towers on each host | 53% | 40% |
| A search that moves one tower at a time | 53% | 27% |
| An even share | 38% | 25% |

If the hosts are listed site by site, the fix takes the two figures from 73% and 47% to 47% and 33%.

**Cost.** A host has four to six towers where each had five. The rig's placement is unchanged. `deploy add-group` still goes by load alone, and towers that run do not move.

**Test.** `without_a_site_no_host_has_half_of_the_claims_or_can_strand_over_a_third_of_the_phones`.
