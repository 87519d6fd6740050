# A sale in notes was paid in part

An independent check of clients' records found test-record-2. A relay cut its claim batches by expiry and hash, and so through sales. A trader on a narrow link who lost coverage after one batch, and missed the cutoff, was left with up to four underpaid orders.

Only the payee can tell which letters are one sale. Her wallet now releases them one after another, behind the wrapped message `Together`. The relay starts a sale only when all its notes are locked, and only if the batch has places for all.

| option | result |
| --- | --- |
| The relay never cuts between letters with one origin and expiry | Not built. Ordinary payments share those, so narrow links would get batches that they cannot carry. |
| The wallet cancels a batch that has a part of a sale | Not built. The relay would cut the next one in the same place. |
| **The wallet names the sale** | Chosen. An earlier relay skips the message. |

That alone passed in the simulator and failed on real sockets: a phone releases the first 20 letters of a long backlog before it has read the rest, and so names a part of each sale. The relay therefore also waits, up to 40 s, for unreleased letters with the same origin and expiry.

Otherwise a locked note waits 10 s at most for the others, so a phone cannot keep a trunk idle. It does not wait for one that was refused, or while the channel lacks room. A sale of over 32 notes on the narrowest link still takes two batches, as does the last of the four sales in the case that found this: `a_sale_with_more_notes_than_a_narrow_batch_holds_is_paid_whole_or_not_at_all`.
An equal `pay` also judged a sale by its largest note alone. It now counts as failed only if no note was delivered.
Test: `a_sale_in_notes_is_paid_whole_or_not_at_all_though_its_trader_loses_a_narrow_link`. Cost: 32 bytes for each note, and the payee's relay learns which notes belong together.
