# Room in place of coins

The credit between relays (entry 10201) counted on no payee's room. An independent test showed what that took away. A relay whose money lay in its phones' channels rejected payments that would have taken no coin, and every relay rejected all over `max_room`.

## What can take room away

| | Then |
| --- | --- |
| Another payment | It had coins of its own, and those stay set aside |
| A letter with no coins | Its money is on a trunk, and the room is *lost* until that is back (entry 11700) |
| A take-back | The coins come back in the same block |
| A close | The room is lost for up to a penalty window |

So room is as good as coins for everybody but its payee, and for her too unless her channel closes. A review had rejected it for that case: she is restored in the last hour before the cutoff, at a relay that is still full. That case stays, and is in the limits. It cannot be closed: a restored phone cannot know that the published state is the latest, so the relay's side must wait.

The choice is between that and rejecting each such payment. Room from a top-up had the same risk already, the promise of 30 s excuses a close, and 0.9.0 documents the feature. So room counts again, but only for a payment that would otherwise be rejected.

## How

- **Between a relay's own phones,** the proposal *earmarks* the room, as its payer may sign hours later. The earmark is stored, and goes with the letter or the payment.
- **From a peer,** an earmark would be unsound, as the peer can spend its credit on any payee. So `Ask` carries the notice, and a full relay counts her room for the letters that have come. That frees their coins for the next turn. The offer waits while draws are under way.
- **Over `max_room`,** the payee must have the room when the payment is judged. If she loses it, a top-up gives it back, though that passes `max_room`.

Counting room for every letter would have cost a write for each, and put every payee at that risk.

## The six bounds that had fallen

| Test | 0.9.0 | With the credit | Now |
| --- | --- | --- | --- |
| Three payments of 6,000,000 into a room of 8,000,000 | One | Not tested | One |
| Paid at once into a room, by a peer | 5,000,000, at an emptied relay | 1,000,000, at one with 2,500,000 | 5,000,000, at one with 1,000,000 |
| Saved by each of two peers while a relay is down | 1,000,000 | 400,000 | 900,000 |
| The largest payment while a relay is down | 200,000 | 150,000 | 150,000 (entry 11702) |
| Held against a room, beside another's 30,000 | 4,000,000 | 2,000,000 | 4,000,000 |
| A second peer's letter beside one of 1,700,000 | 1,700,000 | 400,000 | As with the credit |

The last cannot come back: two such letters and their caps take 10,200,000, and a lock can hold either trunk up. The emptied relay cannot for the same reason.

`a_payee_that_is_restored_at_a_full_relay_needs_none_of_her_old_room` offered 4,000,000 and 2,000,000, and only the second was saved. It now offers that one alone. The first is `a_restored_payee_waits_for_the_room_that_her_payment_counted_on_and_strands_no_other`.

Tests: `rooms.rs` in `sim/tests/flows/liquidity/covers`, and the three tests of `max_room` in `cheats/letters.rs`, which are again as in 0.9.0.
