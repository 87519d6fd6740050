# A sync that tells the truth

With 0.2.0, a sync that followed one killed in a top-up exited 0 with a balance of 0 in 5 of 6 tries. A relay shows letters only
while the channel can take them. The wallet finished the splice, had no letter, and took that silence for an empty mailbox. A closing
channel and a wallet that had left had the same hole.

| option | why not, or why |
| --- | --- |
| Ping after each change of channel | Mends only the splice, and costs a round trip. |
| Show letters on any channel | A phone with no channel would download its whole mailbox at every wake, and could do nothing with it. |
| The relay says whether it has letters that it has not shown | Chosen. It is sent only when it changes, so an ordinary session has no more bytes. |

The first version forgot what it had said when a channel opened in mid-session, and the sync then never finished.

A wallet that has left opens a channel when it hears of a letter. Failing with advice was the other choice, but the payment would be
refunded unless somebody read that. Opening is free, and so is leaving again.

A payment whose payer's relay is down has not reached a moved payee's new relay, so that sync succeeds without it. Having the new relay
wait for all its peers would fail every sync for as long as the relay that the phone fled stays dead.
