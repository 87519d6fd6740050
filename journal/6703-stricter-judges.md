# Stricter judges

Reviews of the simulator's checks found the first four (see [2280](2280-review-of-the-claim-window-shares-and-summons.md), and K82). Seeds with notes found the last.

| Before | Now | Test |
| --- | --- | --- |
| Any two towers' acknowledgements allowed a bare reveal | Two of one group, or three if it has witnesses | `a_claim_needs_a_quorum_of_one_group` |
| A cut between relays excused an exit, and a missed penalty | Only blocks in which the relay could not follow the chain, or had heard no witness (R24) | `a_cut_is_no_downtime` |
| One missed block excused a late outcome, a refund in doubt or a lost hold | It takes the margin less one block. A late refund needs an outage in each block by which it is late | The same |
| A phone was excused up to 2,500 for each transaction, whoever had paid | Not what a budget or the reserve has paid, and no more than a wallet that was never lost has shown as fees | `a_theft_of_one_unit_is_found` |
| That cap was a false loss for a split or sweep of hundreds of notes, in 9 of 500 `relay` seeds from 501000000000 | The cap is twice the going rate for the transaction's size | The same, with 400 holds |

For a phone that was restored, the judge still excuses what its relay has prepaid: 160 for each hold, and 700 for each free deposit.
