# A review of 712, 714, 856, 907, 950, 951, 980 and 981

All by reading. Nothing broke.

| fix | tried | why it held |
| --- | --- | --- |
| 980 | A false *received* over a live commitment | A receipt is bound to its channel, hash, amount and state. A phone gives one for at most one state past the one that it can publish. The published state is read from the chain. |
| 980 | An old channel's receipt against a splice's state 0 | A backup's receipts count only for its own channel, and a splice counts settled claims afresh. |
| 981 | Fees without bound | Each return needs a payment that is guarded, so the relay really pays. A leaver sends its other coins on before it returns. A payee can still spend a small payment on sending it on, as 981 says. |
| 981 | The same flag lets a wallet move again, with all its coins | It leaves its new channel only once the move is stored, and then has no cause to move. |
| 856 | Damage that reads as a refusal | The code comes before the path in the wrapper's text. An error with no code would need a folder with "(os error 5)" in its name. A lost file still counts as damage. A wrapped error now loses its path. |
| 712, 714 | A stale or borrowed take-back | It names its channel, and is used once. A void channel's close neither gives nor takes a place. |
| 950, 951 | A payout counted twice, or a copy's address used again | Payouts count by outpoint, and the copies outlive the walk. A part is never offered. |
| 907 | A change on two lines | Only a friendly close's line is taken out of the reorg's. |
