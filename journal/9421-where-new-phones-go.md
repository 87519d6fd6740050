# Where new phones go, and a payer that never left

## Weights

Wallets drew a relay evenly, so an added relay took one new phone in N, and the first relays stayed the fullest for ever.

| Question | Choice | What was weighed |
| --- | --- | --- |
| Does a full relay refuse new phones? | No. The directory gives each a weight, and wallets draw by it. | Channels are free, so strangers could fill a relay and shut everybody out. |
| What is a relay's weight? | Its share of free room, out of 200,000 phones. `add-relay` and `policy --weigh-by-room` set it. | A relay that told its own would choose its customers, and the directory is signed. |
| What of an app whose directory is from before the new relay? | A wallet whose relay was drawn draws again when it learns of a later directory, until it has a channel. | Without this, weights reach only apps that were built since. It gives no invoice before its channel, so this costs no forwarding record. |
| Are phones shed from a full relay? | No. | Each move takes one of a relay's 524,000 forwarding records for good, and past those, printed invoices fail. A trader's bound notes would also turn open. Weights keep a relay from getting too full, and a drain empties one. |

With even weights a draw is what it was, so no seeded run has moved.

## The busy payer

[5504](5504-a-busy-payer-never-left-a-draining-relay.md) tried a forced close for a phone that asks to leave with holds. That gave every drain under load forced closes, and was undone.
What tells the two cases apart is time: in a short drain, every payer soon has a moment with no hold. So the relay now does that only from a day after the first such request, which is a payment's usual life.
The phone asks just after its payment is saved, so no payment waits for the move. The relay's commitment pays it at once, and the holds are delivered from there.

Queueing its new payments until the old ones had ended could stop them for 30 days. Leaving it to `retire --force` closes the same channel, but while the phone sleeps.

The test now lasts a day and a half of blocks. It also asserts that the first day has no forced close, and that all 13 payments are delivered.
