# A sale in notes moves as one payment

This is the rest of test-record-2, which an independent check of clients' records found. After [5400](5400-a-sale-in-notes-was-paid-in-part.md) a sale was still cut by a narrow link's batch,
by short room in the channel or on the trunk, by a backlog that hid some notes, and by timers of 10 s and 40 s. A trader who then missed the cutoff was paid in part.

The timers were there because notes waited with their trunk locks. Now a sale waits before it has any, so it can wait for good, and both timers are gone.

- The wallet names a sale as whole, lacking, or of unknown extent. An order's price or an accepted code tells it which.
- The relay passes a sale's releases on together, and only with room for all. If one is refused, the others give their locks back, and the payer's relay funds a trunk for the whole sale.
- One batch takes all of a sale, however many notes it has.
- Notes that wait give up their places and stay shown, so they hide neither their own sale nor others. The relay says so with `MakesWay`, and without that word a wallet holds no note back in a backlog.
- A note keeps no lock from an earlier session, since the new one does not know its sale.

| also tried | result |
| --- | --- |
| The wallet refuses a resumed draft with a part of a sale | Built and removed. It cannot tell for a sale with no order and no code. |
| No exception at all | Built. Relays keep money for the largest note only, and a poor one never delivered a sale that the trader had given goods for. |
| Parts only if a trunk for the sale takes over half of a relay's intake | One of 280 swept cases stayed unpaid, as the relays haggled the cap down. With an eighth, none did. |

So a sale that is too large for one payment still goes note by note: over `max_room`, over what any trunk carries, or large beside a relay's funds. Test: `a_sale_that_no_trunk_could_carry_is_claimed_whole`.
An accepted sale also goes without a note that is lost or does not come, as its goods are gone.

A trader repeated her assignments while the letters were only waiting their turn. That filled a narrow link, and whole sales then took 200 s. She now waits until the relay has shown all.

Tests: `flows::orders::whole_sales`, and `a_sale_with_more_notes_than_a_narrow_batch_holds_is_paid_whole_or_not_at_all`.
Cost: `Together` has a further field, `MakesWay` is new, and a letter's record has one more byte. A sale can wait two blocks for a trunk. On a narrow link, one wake must be long enough to read and release a whole sale.
In one run on real sockets, with five wakes of 20 s at 8 kbit/s, four traders of eight collected nothing, against two before (`a_large_sale_is_collected_in_short_wakes`).
A withdrawn draft has only whole sales, so its notes could keep their locks as one. That was not tried.
