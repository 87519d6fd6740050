# A daemon for businesses

A firm's till could not pay while it was online: `sync --stay` held the wallet's lock. Ids were numbers, events had one cursor, and there was no interface for other languages.

## Where exactly-once lives

| option | why not, or why |
| --- | --- |
| A table from keys to ids | It is lost with the machine, and a rerun after a restore then pays everybody again. |
| Keys in the diary | Up to 128 bytes more at the towers for each payment, for good. |
| **The id is a keyed hash of the key** | Chosen. The wallet already pays an id once, and its diary brings ids back. Two keys can collide: one chance in 400 to 4,000 over 100 million payments. The second is then refused, unless its terms are the same too. |

An order works likewise. Its request's memo ends in a keyed hash of its key, so a restored history shows what it has had.

Tokens, cursors, orders and events are in a second file, the office. Tables in the wallet's file would have shared its transactions, but that file must never be put back from a backup, and these
should be. The office is written first and the wallet second. A crash between them leaves a voucher with no payment, and the repeat is not charged to the token's limit again.

The office copies the wallet's events. Reading them in place was simpler, but `events --ack` would have taken them from every consumer, and a restore would have started their numbers again.

## The other commands

Each could have become a client of the HTTP interface, with a second copy of its logic and its messages. Instead the daemon runs the command's own code on the shared phone, which the command
holds except while it waits. They wait for their own part only, as a busy daemon is never idle.

A wallet tries some things once in a wake, such as a silent tower. So the daemon begins a new wake every five minutes.

## Smaller choices

- Only the owner's command adds a webhook. A token that could would make the daemon call any address.
- A post has up to 100 events. One event in each would allow 20 a second at a round trip of 50 ms, and 300 sales make 600.
- A token that may spend needs a limit, or `--no-limit`. Refunds give nothing back to it, which errs on the safe side.
- Unknown fields and options are refused on calls that pay, so that `?dryrun=true` cannot pay a batch.
- `--openapi` prints the document that the handlers generate.

## What tests found

- Schemathesis: a cursor of `5.0` was refused, though JSON Schema counts it as an integer.
- Events were first counted from 1. An office from a backup then gave old numbers to new events, and a receiver that passed over those dropped sales. A number is now at least its event's time
  in microseconds. That costs the proof that none is missing, which a cursor does not need.
- After such a restore, a repeat left its payment with no key and its token uncharged. It now puts the lost voucher back.
- Twenty racing calls with one key: three were told 201, as a payment of the same write was not yet in the file. It was paid once.
