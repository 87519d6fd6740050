# A float belongs to its phone

Found by an independent test of the floats, on real processes (entry 11004). A trader accepted 5,000,000 and was restored, and her relay then filled up.

| The new phone | Result | Cause |
| --- | --- | --- |
| Awaited a sale of 325 | All was refunded | It called the lost phone's sales *kept* meanwhile, and only a *given* sale took a float |
| Left | 3,730,000 were refunded | The relay ended a trader's float at a friendly close |

These were the fourth and fifth ways to lose a float (entry 11705). Each came from one record for all her phones, which other events could change.

## The rule

Each phone has its own record, under its generation, and only its own `AskFloat` lowers that. The relay ends no float but by its expiry.

- A phone that parts asks for 0 ahead of its `Leave`, and stores that first. So the relay's guess that a trader has left is gone. That guess was also wrong for a sale that she accepted between her `Leave` and its answer.
- `OfLostPhone` now says only who may have accepted a sale. The goods still decide who goes first under a pass.
- The new phone can only guess, so what its guesses take is *lent*. It counts as wanted, and comes back ahead of any new payment. A guess takes the float only once its sale is complete, and only if all of it fits. One that does not fit goes whole or not at all, where it went note by note and took her room. That is kept only for a lost phone with no float, as an app of 0.9.0.
- A float is no use with no channel, so it keeps an opening as a letter does.

A first version did not fill the float again: the first sale's cap stayed on its trunk, which a relay took back only for payments of its own. It now does so for a float too.

**Not counting a guess against the float at all** would be simpler. But the cover would be overdrawn until the money was back, and one trader's guess could hold up another's sale.

## Costs

A trader's `leave` takes one more round trip. A lost phone's float ties its coins up for its 60 days even if its sales are paid, as it does when there were none.

## Left

A guess that fits and cannot be paid holds the float until its cutoff.

Tests: `lost_floats.rs` in `sim/tests/flows/liquidity/covers`. Two tests in `floats.rs` compare sums, and now expect the opening and the second float's fee.
