# A payer's short wake ate the payee's time to collect

At first this fix was held back, as four payments of the slow seed 1000000000008 were unsaved after 30 s awake. [11805](11805-a-renewed-order-waited-for-its-page.md) has the cause, and what was added.

**Found by** an independent test of cut wakes, on real processes.

**How it showed.** A payer's wake ended before the relay's answer. She synced 23 hours later, and the payment was saved with one hour to collect, and refunded. One with two hours was rejected, though it should have gone out.

**Cause.** The expiry is fixed at the offer, and a proposal binds the relay until it is signed. The phone signed it whatever its age.

**The fix.** The wallet judges the wait.

1. It offers with half of the 1% that it may add. The other half is left for its guess of the height, so the sum still keeps within 1%. For a day that is seven minutes.
2. If less than the whole time is left when a later session is about to sign, it sends `CallOff` first. The relay's record decides, as for a cancel. A payment of under 100 minutes gets 30 s for its saving all the same, or a slow link would never pay.
3. A payment that its relay ends as never saved goes back to the outbox with a new secret, unless its user has called it off, its time in the outbox is over, its expiry is fixed or its channel has ended.
   One that lapses in the session of its offer is rejected as before, as its life is too short for its link.

The order keeps its id, its number and its one line. So a restore must never take the first hold's end for the order's:

- The relay gets no receipt for that hold's return. With one, it could have a restored wallet show a paid order as rejected.
- The diary gets a step, `Withdrawn`, which makes the line count as never told. The new offer waits until towers have that page.
- A handover ends such an order as rejected, as the heir could not withdraw a line in the old volume.

At first a slow link held that page back behind the queued order, which waited for the page. The seeds with slow links found that.

**Not chosen.** If the relay judged the wait, apps of 0.9.0 would show *rejected* for payments that they now deliver. The same hash cannot be offered twice, as the first hold's proofs would pass for the second's.
With no time added, every gap of over 30 s would cost a new order. A line of its own for each attempt would show a program a rejected id that is then paid.

**Tests.** `flights::late_signatures` loses the proposal, the signature or the revocation, and then cuts, restores, cancels or closes at each moment of the next wake. Without the fix a payment was saved with less than its time.
Two tests in `flights::offers` expected a lapsed hold to be rejected, and now expect it to be saved once. A third expects the added time, and so does one in `flights::clocks`.
The payment in `cheats::defences`' `cover_ms` has a fixed expiry. Its relay stalls for a minute, so it would now be renewed, and the test would time two records where its limit is for one.

**Cost.** Each payment's cutoff is 0.5% later. A renewed order takes about seven round trips, of which two in a row must be in one wake, or in wakes under seven minutes apart. Its reference changes.
If the phone is lost in the round trip between signing the hold back and its page, the unpaid order is restored as *elsewhere*. Apps of 0.9.0 behave as before.
