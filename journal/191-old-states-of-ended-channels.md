# Old states of ended channels

Towers vouch for a restored state only while its channel is open. For one that had ended, the wallet took the relay's state
as it came, and judged each hold's money safe once the close was over. So a relay could give an old state with a hold that
was later paid, and call it refunded. The user would pay again, and the refund token would take the payment back from a payee that still showed it as pending.

The test `ended` tries three old states against a commitment and a friendly close. Four of the six deceived the wallet. At first
only one did, as the real relay under the test's lies still said that it had forgotten the payment.

| option | verdict |
| --- | --- |
| Ask the towers | They answer only *spent* |
| Work out from the published balances whether the hold came back | Settlements, claims and repayments move them too |
| **Show a refund only with the phone's receipt, or if the chain shows that state, an earlier one, or the hold itself** | Chosen. Otherwise the payment is *elsewhere*, and so is an offer from a backup whose channel ends |

An honest relay's backup is the last state, so it is affected only if the lost phone published a state that its relay
never heard it sign. The money is in the payout either way. With the fix, 4,000 seeds with 2,580 restores all passed.

## Also found

- `Switch` from a stranger left an account in the leader's memory for each new key. It now only looks.
- Strangers can fill the forwarding records, which are never pruned. An identity costs nothing, so no bound for each one helps. It is a stated limit.

## Read with no finding

Following a moved payee, receipts, `Switch` on a real channel, stuck openings, planned and examined steps, paging and its mark, the replica's
lazy applying and spared follower, the takeover datagram, the wallet's encryption and upgrade, and the admin interface. That is one reader's half hour, and no proof.
