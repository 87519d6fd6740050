# A market under faults

The part `market` of `tools/promises` plays about 480 sales in 150 s, and plants 19 lies in its record. That and directed trials found what follows.
No cancelled payment was paid, no code counted twice, and all that a trader had accepted arrived, unless it was in notes that only her lost phone would have submitted.

| finding | outcome |
| --- | --- |
| Bound notes paid an order a second time, after `accept` had said that they would go back | Only the trader now submits them. Two runs had no order paid twice, against 18 in the run before. The cost is that such a sale is lost with her phone |
| Open notes for an order had an honest payment declined | It now waits |
| A clock reset to 1970 put a payment before the deposit. Every past day changed, and the statement opened at -0.07 | Fixed |
| A restore moved a payment from the day of its order to the day when it left the outbox | The diary takes the order's time |
| A restore drops a refund of a later day from both days | Left, as the diary would need a time in each entry of progress |
| A restore dates an unfinished close anew | Left, as the diary has no line for it |
| The outbox paid an order that had expired in the meantime | It is called off |
| A trader who looked up her own request read "Your purchase: unpaid" for a paid order | She gets her sale |
| A declined payer was told to pay again. A corrected clock made each ticket look expired | Both messages name the cause |

## Dating a line under a wrong clock

Dating no line before the last one would keep every past day. But one sale under a clock that showed 2035 would then date all later sales in 2035.
Testing against the first line fails in the same way for a wallet that was made under such a clock. So only a time before 2025 is taken to be false.

## The simulator's excuses

| check | it excused | now |
| --- | --- | --- |
| An early refund of a second payment | Any early refund, even if its payee had not declined it or its payer was not told why | Both are required |
| The same | It compared heights at the payer's relay. In seed 330005994 that relay's tip was 7 blocks old, and a right decline failed | It goes by the moment of the payee's decline |
| The 30 s, behind a rival | Unconfirmed notes as a rival, and an accepted payment behind another | Neither. A rival that is claimed and pending still excuses a wait, as it cannot be called back |
| An accepted payment with no end | Any payee that was ever restored, even before it accepted | Only a store lost since, or an old copy |
| A ticket counted twice | Handset A, then B, then A again | Once for each handset |

Orders changed the payments of one pinned seed, 92002800. Tickets and cancelling changed those of all five, as each is a multiple of 3. Each now also runs without either.
Whether they still reach the cases that they were pinned for was not checked: none of them asserts that.
