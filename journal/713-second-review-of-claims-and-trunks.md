# A review of the reviews' fixes (704 to 711, 746 to 750)

It also covers [742](742-letters-with-one-hash.md), 744, 745 and 818. **Broke, and is fixed:** [712](712-a-take-back-renewed-a-stranger.md) and [714](714-a-void-splice-cost-a-phone-its-place.md).

**Open.** A witness that was down vouches for old disks, as its edition is sealed and not later (`a_witness_that_was_down_does_not_vouch`). The promises said so, and the known issues did not.
The old records could tell only one that went down before they were copied. Waiting for the others then would keep a sound relay out for as long as a dead tower is listed.

**Held, by test.** A reorg of 90 blocks and a new leader leave the loss meter as it was, whether or not the mempool is lost (`a_deep_reorg_neither_empties`).
With seven of the fixes undone, a test of each failed.

**Held, by reading.**

- No envelope is stored: an outbox has records, which are sealed at each upload. So binding envelopes to the version leaves older records as they were.
- A host answers each step of an opening, even one with old disks or awaiting witnesses. Each link's count of late answers starts at 0.
- A take-back's splice ends its record, so it does not repeat.
- A letter gives way only with no lock on it. A cheat's phone keeps a hash by staying awake, with no hold; that is the open row of 742.

**A wrong guess.** A tower denies a penalty record in the other format, as it did a claim record in [708](708-a-claim-record-written-anew.md).
But no wallet writes one twice: the outbox keeps the bytes, and a restored wallet signs nothing in an old channel. So the tower stays strict.

**Changed tests.**

| Test | Verdict |
| --- | --- |
| `a_claim_that_is_level_with_the_quote_…`, two | Stricter than the one that they replaced in their heights, and they cover towers. They checked only the first raise, and now check that it goes on |
| The checker's `ThiefPaid` | As in 0.5.0, but for one sweep of a claim's second output, up to a budget |
