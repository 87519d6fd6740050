# One tower filled a relay's quota at its mates

K95, from the project's own threat model, and the rest of a design review's L2. A tower stamped junk with a key of its own, under a ticket that it had seen. Its mates copied that until the relay's quota was full, and no payment finished.
Copies could use the whole quota, and they must, as a tower with a new disk cannot tell old records from junk.
Neither a copy nor another relay can use a relay's reserve or a grant (6200). Nor does a page that someone resends under a rival's ticket move a diary away from its grant.
Tests: `a_tower_that_fills_a_relays_quota_at_its_mates`, `a_relays_reserve_takes_only_what_it_calls_earned`, `a_page_under_a_rivals_ticket`.
