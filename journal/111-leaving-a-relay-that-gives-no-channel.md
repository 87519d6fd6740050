# Leaving a relay that gives no channel

A relay could sign a funding with a coin that does not exist, or refuse for ever. The wallet waited, and could not spend its
coins. The seeds showed the honest forms too: victims of a breach asked a relay with no funds for ever while another had
plenty, and a reorg took away the input of a splice, which froze its channel.

## A funding that never confirms

| option | why, or why not |
| --- | --- |
| Look the relay's coins up before signing | A round trip in every opening, and the lookup shows a coin's amount but not its key. |
| Forget the funding after a while | The relay can make the coin later, and the phone's money is then in a channel that it has forgotten. |
| Open elsewhere with the same coins | Free, but the wallet must keep and watch several channels that may each confirm. |
| **Spend one own coin to itself first** | Chosen. It costs 114 and two blocks, and the code for a conflicting spend was there. |

Only blocks with room count towards "never", so a flood cancels nothing. A relay that did this is not asked again for an hour of
coverage, or it could drain the phone by 114 a time. A splice has no coin of the phone's to spend, so after 30 such blocks the wallet closes.

## Refusals

The first version left the relay at its first refusal. In a test, two relays whose coins were all taken for one block sent both
phones round the directory and gave them no channel. The user's relay now gets three tries.

An old copy of a wallet is refused too, since the newest has a channel. If it moved, its forwarding record would draw the
payments away. So a wallet with no coins stays when that is the reason given.

## Withdrawing coins

The wish stores which coins it spends, and the fee is fixed, so every attempt is the same transaction and no crash pays twice. If
a funding takes the coins first, the wish becomes an ordinary withdrawal.
