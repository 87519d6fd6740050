# One plan for a relay's money

**Problem.** Trunks were opened and retired by separate tests of one peer each, coupled through a flag, *short*, that any of them could set. Independent tests found five ways in which they worked against each other (4801 to 4805).

**Design.** `plan` is a pure function of the relay's position with all its peers. It orders the uses of money: urgent, due and free. Only free money is placed ahead of need, and a trunk is retired only for a gain.
A trunk's room is the router's own figure. `unmet` and the halving of caps are gone. Refused amounts are kept by size, and lapse after 15 blocks.
A relay that cannot match a cap names the one that it can, with the messages that exist. The asker takes that, or insists once on the least that a waiting payment needs.

**Tried,** on 81 random meshes of 2 to 7 relays, counting those with a payee who waited over 30 s:

| design | late |
| --- | --- |
| Money is gathered for one blocked payment at a time | 24 |
| And for up to eight behind it; caps fit the mean held payment; an unused trunk closes with no handover | 3 |

The second row's three changes were not measured apart. Two more faults came out of those runs. A host that asked twice in a block crossed its own exchange, and opened useless trunks.
A relay with no coins refused without naming a cap, so nobody insisted and it gathered nothing.
The scenario `large-payments` then had small payments wait 4 s. A trunk stopped at once, for a successor on which the relay could send nothing. A successor must now send in the same direction.

**Left.** A few random meshes in 100 still pay late, where a poor relay must close and open trunks several times for one backlog. The long test of meshes is an expected failure.
Admission to other relays and lending to phones keep their own limits, and see the plan only as *short*. A payer's relay does not know what its payee's relay can afford.

**Cost.** A leader reads all its trunks once a block, and once more for each peer while it is short. A peer of 0.7.0 names no smaller cap, so during an upgrade a much poorer one may refuse a trunk until it is upgraded.
