# A float for open notes

Found by an independent test on real processes. A trader whose relay had 3,000,000 accepted 5,612,370 in open notes, and was paid 229,300 to 383,540. With a `max_room` under the largest note, she never got that note.

A purse was backed by what the buyer's relay could carry. `accept` knew nothing of her own relay, which heard of the sale only after the goods were gone.

## The rule

She accepts only what her relay has set coins aside for.

- **Bound notes** draw on the credit between the two relays before they are backed (entry 10201). The cap for the whole sale stays drawn until its notes are decided.
- **Open notes** take her *float*. Her sync asks for as much as her cap, and the relay says what it has set aside, and for which expiries. Each `accept` lowers what is left, and only the relay's next answer raises it.
- At most 512 accepted notes can wait, which is what a relay can show her in sales that are not yet whole.

Only she lowers a float, and she stores the lower figure before she says so. It ends with her channel, or once every note that it was good for has expired.

## Options

- **Telling her the largest sale** sets nothing aside, so ten such sales fail as one did.
- **A float for every phone, unasked,** would have let a cap count with no sync, as in 0.9.0. Even 20,000 each is over twice the funds that a relay must have for a phone.
- **Taking from the float as letters come** would let anybody use it up by sending her notes. So only those take it that she names as accepted.
- **A float of no more than she brings,** as with a new phone's room, would refuse a new trader at a rich relay. So the first eighth of the free coins goes to whoever asks, in parts of 1/32, and the second only as far as a channel is large. Strangers can tie up a quarter at most.

## What a second reading changed

- **A cap that is set with no coverage allowed nothing,** though the guide of 0.9.0 shows just that, and the bindings' own test does it. Until her relay has heard of the cap, she may now accept 10,000 against the room in her channel. Nothing can take that room before her next session, in which she asks for the float, and the smallest trunk carries such a sale.
  A standing float for all phones of a rich relay was the other way. It takes a paged table, and only a test network is that rich.
- **The wallet kept a float that had ended with her channel,** and asked for no other. It now belongs to the channel.
- **A sync with a relay of 0.9.0 never ended,** as that skips the request. A pong now shows that no answer will come. A feature bit would have needed the operator to turn it on.

## Costs

Beyond those 10,000 a higher cap counts from the next sync, and a wallet of 0.9.0 needs one sync after its upgrade. A trader's sync has one more round trip if she has sold since the last, or her float is under her cap. An app of 0.9.0 asks for no float, and accepts as before.

Tests that set a cap with no coverage now sync once. `a_sale_is_paid_however_little_its_trunk_or_its_relays_can_carry` sold 100,000 at a relay with 225,000, and now sells what the float allows, which is nothing there.

## Left

The buyer's relay keeps a cap for the largest note, and not for the purse. If it runs short after it has backed a purse, the sale goes note by note. Every note is covered, but a trader who then loses coverage until the cutoff is paid in part.

At 8 kbit/s a large sale is still sent twice (`a_trader_submits_each_large_sale_once_on_a_narrow_link`). Letting each repeat wait for the time that its bytes take did not help, and was taken out. The trace shows why: the phone hears nothing while its second sale goes up, and dials again after 8 s. So the cause is in how the link is judged dead.

Tests: `floats.rs` in `sim/tests/flows/liquidity/covers`.
