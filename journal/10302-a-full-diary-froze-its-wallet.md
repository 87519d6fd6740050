# A full diary froze its wallet

**Found by** an independent test of the system at its limits of size.

**How it showed.** With `max_ticket_mib = 1` standing for the default of 1,024, a merchant took 12,000 payments. It could then neither withdraw nor be topped up, and its restore lacked sales and never reopened.
`sync` blamed a relay, and `status` said that all was well.

**The causes.** Towers bounded each diary by the setting for one channel's records. A channel is renewed, but a diary grows for up to 180 days.
And a wallet went on collecting while towers refused its pages, though every funding, withdrawal and close waits for all pages so far. So any quota would end in the same way.

**The fix.**

- The bound is for records alone. It kept no stranger out, as anybody can make many diaries. A wallet that 0.9.0 has filled goes on once its towers are upgraded.
- Towers say with each page what room the diary can count on. The attestation had an unused count, so no message changes, and 0 still means plenty.
- The wallet offers, releases and signs for only as many payments as fit beside the ends of the open ones and its way out (`parts/diary/room.rs`). It takes the larger word of a quorum, so one tower cannot stop it.
  It collects what it has accepted whatever is left, as goods have been given for that.
- It keeps room to write the terms of all open payments again, as a restore does.
- It repeats a stored page to two groups to hear of new room, and moves to the group that has it.
- `sync` names the diary as its obstacle, and `status` names the quota for diaries.
- A diary's grant is 256 KiB in place of 64. Payments now depend on it, and it should last for as many as a channel's grant does.

**What is left.** Only the grant is a wallet's own. If others take the shared room while it sleeps, its first batch can be more than the grant holds. It then stops, says why, and can still `leave`.

**What the first version broke.** An independent test found three faults in it.
To save room, a full wallet sealed pages only to get money out. It still revoked states, so an old image found no later page, published, and lost its channel. That saving is gone: `a_full_diary_still_shows_an_old_image_up`.
It kept 128 bytes for an open payment, and did not count the offers that the diary had yet to hear of. So a restore of a firm with long memos used up the way out: `a_firm_whose_open_wages_fill_its_diary_is_restored_and_withdraws`.
And it advised a `leave` that is refused behind a withdrawal which waits for its page. That advice is gone.

Three faults remain. That refusal stands, as calling a drafted splice off needs more care. Hundreds of holds that end one by one take a page each, which is more than is kept for them. And a full wallet asks only two groups for room, as a close asks only those two for later pages.

**Not chosen.** Letting pages go by size breaks the 90 days, and a new chapter needs room first. Room kept for marked last pages needs a new message, and each use of it would let the wallet take another batch.

**Tests.** Those of `sim/tests/flows/diaries/room.rs`. `withhold_grants`, which six tests of records use, now leaves the diaries' grants alone: without them no payment begins, and those tests would not reach their case.

**Cost.** If the room for diaries is full, payments stop until the operator adds some, where they used to go on with no diary.
If every grant for diaries were used up, they would take half as much as the records' quota, where they took an eighth.
