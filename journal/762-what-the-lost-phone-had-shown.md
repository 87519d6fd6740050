# What the lost phone had shown

Bug: new, found by the relay that signs (760). Both stay open, and neither costs anybody money.

| The lost phone showed | The relay then | The restored one shows |
| --- | --- | --- |
| *Delivered,* by the preimage | Returns the hold, or lets it time out | *Refunded,* and gives the token, with which a payee that has had no verdict hands the money back. It works the other way round too |
| *Received* | Locks the payment again, lets that time out, and lists the letter with no receipt | *Pending,* and then *lapsed* |

**Why no fix was built.** In each the restored wallet has the same backup and the same chain as after an honest refund, or an honest lock that timed out. What tells them
apart is a note of the lost phone's, and only the relay could have kept it. To end every such payment as *elsewhere* would withhold the token of honest refunds in doubt,
and outcomes that a restore shows today.

**Considered.** *Lapsed* only with a receipt, or only if no later channel is known. A relay can pay in a later channel after a revealed lock has timed out, and can leave that channel out.

**Tests.** `forgotten_ends`, as expected failures. The cheat is kept from these two moves.
