# A host takes only a few trunks that cost it more than their guest

Bug: relay-1 10

**How it showed.** A peer opened 62 trunks with 1 in each, and left its host 1.07 of 58 million.

**Cause.** The host took 256 trunks, and put a reserve of 1,020,040 into each.

**Fix.** It takes 32 that are open or opening. At most 8 of them may have less from the guest than the reserve, unless the host needs a trunk itself.
A least stake for every trunk would shut out a small honest relay.

**Test.** `a_guest_that_brings_one_unit_to_each_trunk_cannot_take_all_its_hosts_funds`.

**Left.** A guest can still tie up 8 reserves for nothing, and more with as much money of its own. Publishing a trunk that is long out of use was not tried.
