# What refusing earlier does not close

From the list of known bugs. Each was judged on paper, with no change of format allowed. Nothing was built, and each test stays an expected failure.

| Test | Way, and why it was not built |
| --- | --- |
| `a_claim_just_before_its_timeout` | The gap begins after the chain's last answer, so no measurement sees it. The preimages have left already, so to decline loses to a colluding tower. |
| `a_colluding_tower_cannot_rob` (K8) | Every reveal has a first tower, whenever it is made. To send the record only directly leaves the gap, and costs each payee three links (920). |
| `its_claim_record_on_a_narrow_link` | A cap on the batch by the link's width. A relay can feign width by holding one packet back. Only all the bytes since the dial are proof, and they count an idle till as narrow. They say nothing of the uplink, and an honest relay would offer the refused batch again. |
| `an_unopened_lock_of_200` | A relay could split batches of up to 600 over its spare locks. Every such batch would have up to four budgets to burn, and four claims for towers. A backlog whose expiries are over an hour apart would gain only wakes from 60 to 30 minutes before its cutoff, by the next row. |
| `an_unopened_lock_with_a_later` | Payments whose expiries are three minutes apart would need locks of their own, and a state has four. |
