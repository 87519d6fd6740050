# Lines with an identity, and other small fixes of a restore

| wrong answer | cause | fix |
| --- | --- | --- |
| A close or a penalty was listed twice | The diary's line and the chain's did not know each other | The line names its channel. The diary's replaces one that the wallet has made, and stops a later one |
| A paid withdrawal was *elsewhere* | The diary did not say which splice paid it | It does, and the chain decides |
| A leave had no line | Its phone was lost before it confirmed | The friendly close on chain gives the amount and the address |
| A withdrawal stayed *withdrawn* after a deep reorg | The books had let its line go | They keep it until its splice is buried. It turns *elsewhere*, as the splice may return |
| A hold was in no part of the balance | It counted as back, though its vault could not be opened | It stays in `sending` |
| A wallet that had left in mid-move collected nothing | It asked only its new relay | It visits the old one too, and opens a channel only if payments wait there. That spends no fee in vain, which was [1601](1601-a-wallet-that-left-in-mid-move.md)'s objection |

**Not attempted.** Late amends ([923](923-late-amends.md)) and a forfeited claim ([2041](2041-small-wrong-answers.md)) stand as those attempts left them.
A held payment still ends as *elsewhere* after an exit. If payer and payee shared the dead relay, no other server knows whether it was claimed. Otherwise the payee's relay does, but it
reports letters only to a halted relay that the directory has abandoned. A payer would have to ask it directly, and the diary would have to name it.
