# Reorgs of up to 100 blocks

Seeds 602844 and 612610 left a wallet with a coin and a channel that the chain had dropped. Seed 59155987, a saved payment with no
outcome, looked like a fault of restoring. It was the same kind in the relay: its purse kept the change of an undone transaction, it
signed a splice with that coin, and the channel froze. The random runs had been told to undo no funding.

The plan was to look again and to broadcast again. That is not enough. Honest parties replace each other's transactions after a
reorg: in 59155987 one spend of a claim lock was outbid by another. All that descends from the loser is then invalid for good, channels
with payments in them included.

| option | why not, or why |
| --- | --- |
| Fund only from buried coins | Every restore and move would wait 100 blocks. |
| Nobody sends a rival of what was undone | Towers store nothing of what they sent, and deadlines need fee bumps. The relay does hold back for 6 blocks. |
| Close the old channel as friends after a void splice | Needs the phone, and a restored one signs nothing. |
| Replay, and end a void channel: the relay pays the phone's gain on chain, and publishes the spliced channel | Chosen. No new message. The relay forfeits the old channel, as the protocol puts such losses on it. |

With deep reorgs in every run, 49 of the first 1,200 seeds failed on more than their history's labels. Most were checks that did not know of
void channels. The faults:

- A splice that outran an undone breach stayed closing for ever, as its relay knew of no close.
- Holds were left lying when their payments had finished on the undone branch.
- A wallet dropped a funding whose parent was only undone, and it confirmed later.
- A phone waited for its relay to publish a spliced channel, though the relay had never seen the splice.

Wrong guess: that the second look could be an ordinary chain query. It then saw a close before the relay's greeting came, and a late
payee gave up a claim that the greeting would have let it take. A look that finds nothing undone now changes nothing.

It costs a wallet one query at each wake within 100 blocks of a funding, splice, close or coin, and one at the first wake after. No
payment waits for it.
