# A history that adds up

`history` listed only payments. Money also moves in splices, payouts, closes, penalties, restores and reorgs, in a dozen places of the wallet.

| option | why not, or why |
| --- | --- |
| Each place writes its line | One forgotten place, and the sum is wrong for good. |
| Derive the lines from the chain | Needs coverage and an index, and says nothing of a restore. |
| Watch each turn, and explain the change of the balance | Chosen. The sum holds by construction, and what has no cause shows as `corrected`. |

So the sum proves little, and the simulator checks the causes: no correction, and deposits and withdrawals equal to what the chain has.

That found faults in the balance itself. Pending money was counted twice once its channel had closed, and so was a withdrawal from plain coins. The coins of a
first channel, and of a final splice, were for a while counted nowhere.

| wrong guess | seen in |
| --- | --- |
| What is left over belongs to the close that changed last | 25 of 1,500 seeds had a wrong line, many with two closes at once or a fee that changed alone. Each close now has its own account. |
| A restored close can be accounted for like any other | 218 of 3,000: the lost phone had spent its payout already. It goes to `brought_forward`. |
| Nothing else happens in the turn that makes a wallet read-only | A handover finished with a close, and took the close's money for its own. |
