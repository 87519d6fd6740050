# Notes, for a sale with both phones offline

With five minutes of coverage an hour, both phones are offline at 84% of sales. A hold names no payee, so a wallet can
lock holds early (*notes*, kept in a *purse*) and give them a payee at the stall. No transaction, split or tower record changes.

## Exact amounts

**Change was rejected.** The relay learns a note's preimage when it is delivered, and can then take the whole hold on chain.
So it could keep the change, and a relay must never be able to steal. Change also lets a buyer undercut a bound note, by
first assigning a part of 1 to the same payee. And each sale would use up one whole note of at least its price.

So a note is spent whole, and a purse has small ones. For `s` sales, each note is `1 + (the sum of the smaller ones) / s`. Taking
the largest that fits then pays any `s` prices exactly, if they add up to no more than the purse.

A model of the code's bytes: 3,000 purses of 5,000 for 4 sales, at prices from 50 to 1,250. QR versions are for level M.

| design | notes in the purse | in a sale (median, 99%) | bytes | QR version |
| --- | --- | --- | --- | --- |
| One note, with change | 4 | 1, 1 | 260 | 13 |
| Powers of two, a signature on each | 41 | 4, 8 | 756, 1,276 | 23, 31 |
| Powers of two, one signed tree | 41 | 4, 8 | 539, 689 | 19, 22 |
| The rule above, a signature on each | 34 | 3, 5 | 626, 886 | 21, 25 |
| The rule above, one signed list | 34 | 3, 5 | 805, 811 | 24, 24 |
| **The rule above, one signed tree** | 34 | 3, 5 | **469, 571** | **18, 20** |
| The same, with prices in tens | 24 | 2, 4 | 402, 469 | 17, 18 |

As built, 24 such sales on a live cluster gave codes of versions 15 to 19, with a median of 18. `zbarimg` read all 24 from made-up 640 by 480 frames,
tilted, blurred and noisy, in which the picture was 300 pixels wide. No real camera was tried.

Each note stays a payment of its own in both histories, with its own fee. One line for a sale would need a status for one that is partly paid, in the
history, the diary and every event. Instead each note names its sale, and orders and refunds add the notes up.

## Secrets

| secret | buyer | trader | relays |
| --- | --- | --- | --- |
| A note's 16 bytes. They give its preimage, release token, refund token and its notice's keys | From the start | From the code, which is sealed to her payment key, or from the letter | Never |
| Preimage | | | At the gated reveal, as for any payment |
| The purse's key, which signs spends | From the start | Never | Never |

A note's *address* is its notice, spare key, payee's relay and bucket. It follows from the note's secret and the invoice, so both phones
make the same bytes, and the code need not carry them. The buyer's relay sees it sealed, and does not learn the payee.

## Messages (feature `notes`, all wrapped)

1. `OfferNote`: face, fee, release hash, label, the purse's key and, for a bound note, its address's digest. It becomes an ordinary held payment with no address.
2. `AskBacking(hashes)`, `Backing`: the relay signs the network, itself, the purse's key, the expiry and the root of a tree. Each leaf has one irrevocable,
   unspent note's hash, amount, release hash and binding. Nodes have 16 bytes. The relay picks their salt, so a buyer needs a second preimage and not a collision.
3. The code (a *tender*): the backing, the spent notes' secrets and amounts, the tree's other nodes, the sale's words, and the purse's signature on a *spend*: each hash with its address's digest.
4. `Assign(spend, addresses)`, from either phone to its own relay, which passes it on and stores nothing. The phone repeats it. The buyer's relay
   stores the spend, and sends the notices. From there on each note is an ordinary payment. The answer has any rival spends.

## Rules

| case | rule |
| --- | --- |
| Two spends of an open note | The first wins, note by note. All or nothing would let a cheat void a sale by spending its smallest note twice. The loser gets the winner's spend: two signatures of one key are the proof |
| The same spend twice, or from both phones | Harmless: the bytes are equal |
| Any other spend of a bound note | Refused. Its one address is fixed in the leaf, and the trader has checked that it opens for her. So the buyer can send it neither to another relay nor with a letter that she would decline |
| A note's notice is refused, as when the buyer has filled her mailbox | The note stays held, and her next `Assign` sends the notice again |
| The buyer uses a bound note's hash at the trader's relay first, from a second wallet | Her relay *reserves* the hashes for the buyer's relay, which backs them only then |
| The buyer locks a hash again | Refused while its spend is stored. The trader refuses a hash that she has accepted or received |
| Unspent notes | Refunded at the cutoff. Open ones can be handed back sooner, by a spend with no address. That gives a cheat nothing that paying himself would not |
| Close | Notes stay good until their cutoff, as any hold does. The wallet spends no more, and hands open ones back |
| Breach by the buyer | As for a ticket: the same record decides |
| Leave, drain | Open notes are handed back. Bound ones delay it until their cutoff |
| Restore | The purse's key is gone, so nothing is spent twice. Each note ends as delivered, or comes back at its cutoff |
| Crash at the stall | The notes are stored as spent before the code is shown. The same id shows the same code |
| Refill | At each wake the wallet locks the missing notes, and has the purse backed again |
| Funds | Unspent notes count against what the relay can carry, as payments to other relays do |

Bounds: 64 notes in a purse, and 8 purses in a wallet. A relay keeps up to 8,192 spent notes for a phone. Unspent notes make no payer *crowded*.

## What review and testing found

| attack or gap | answer |
| --- | --- |
| The buyer gets a bound note refunded early, by a breach or by having its notice refused | A backed note is promised, as a ticket is, and a refused notice leaves it held |
| The buyer locks a note with a field that makes the payee's relay refuse it | Every such field is in the leaf, or is made by the trader |
| The buyer fills his relay's room after the sale | The room is taken when the note is locked |
| The loser of a double spend syncs after the cutoff | Spends are kept for three days past the expiry |
| A restored trader accepts the same notes again | She refuses a backing from before her restore |
| A sale loses some of its notes | Its order is `underpaid` |
| Bound notes paid an order twice, as their letters name no order | Only the trader submits those, once she has accepted them |
| Open notes had an honest payment for their order declined, and were then spent twice | That payment waits |
| A refill delays the buyer's own letters | Letters go first. At 8 kbit/s and a round trip of 3 s, a letter took 18 s, and then a whole purse 25 s. A trader collected a sale in 24 s |

In 1,000 random runs with faults, 4,675 sales in open notes and 1,612 in bound ones broke no rule on notes. Three of the runs failed a check on an ordinary payment or a ticket.

## What is not promised

The buyer knows each preimage, as every payer does. With a relay off the payment's path that gains him nothing. With *his own* relay he can
dissolve their channel's holds, which no design prevents: the trader then has that relay's signature on a note that it did not pay. With *her*
relay he can have the trunk lock taken and her not paid, as with a ticket. Only a hash of her choosing would stop that, and a printed invoice has none.
