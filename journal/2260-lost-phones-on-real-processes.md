# Lost phones, tested on real processes

**Method.** Eight wallets at a time paid, collected, deposited and withdrew at random, each with a peer at another relay. Each was killed in a last
command, or just after it, and restored from its words. Restores were killed too, and a third were made twice. The relay stayed, died for good, or came
back in mid-summons. One tower was dead, empty or on an old disk. Some networks were made by 0.6.2. Each restored history was compared with
the lost one and with the peer's, and every order was given again.

No restored wallet published a state. One case stranded money, and the others were wrong answers:

| fault | fix | test |
| --- | --- | --- |
| The lost phone turned up in mid-summons and closed with a hold. The restored wallet had read the diary before that commitment's keys were in it. So the hold, or the whole vault, was stranded, and the exit was void. | A commitment of the phone's that the wallet does not know makes it read the diary again. Reading at every wake would cost every restore for a rare case. | `closes_after_the_restore` |
| With the towers down during a restore, a repeated withdrawal was paid again. | A wallet refuses an order that it does not know until it has read the diary. | `has_not_heard_its_towers` |
| `close --channel` exited with 0 for a channel that was summoned and still open. | It exits with 1. | `does_not_call_a_summoned_channel_closed` |
| A summons, a reorg and silent towers were printed as a relay's reason. | Each delay is the wallet's own sentence, and only a relay's reason is in quotes. | The same |
| A request in a message took its amount or memo from a later link's query. | Its fields end where another link's begin. | `a_request_is_found_within_a_message` |

**The price of the first fix.** While two towers of one of the diary's first two groups are down, a wallet that has just been restored cannot pay or withdraw.
It can be paid, and can leave. A warning alone would keep it paying, but the order that follows a restore is just the one that its user doubts.

**Left.** The diary does not say that a close was ordered, so its repeat after a restore closes the next channel. Asking every restored wallet for a channel's number
would stop that, but would tell most of them of an equal order that nobody gave.
