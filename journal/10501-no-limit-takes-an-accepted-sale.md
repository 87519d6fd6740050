# No limit takes an accepted sale

**Found by** independent tests of the clients, and of their records under faults.

**How it showed.**
- A trader accepted bound notes. The operator then turned passes on, or lowered her tier. She synced in time and got nothing, and the buyer kept goods and money.
- With no operator: a sale that she had refused filled twice her limit, and an accepted one was paid in part.
- A sale that she had refused was paid in part, as the limit fell in its midst.
- A suspended trader's greeting was lost. She accepted notes, and a day later they were turned away.

**The cause.** Her relay judged each note alone, as its notice came, against twice the *present* limit and a day's grace from the *sending* of the news. Her `accept` had judged the whole sale against what she knew.

**The fix.** A limit is asked once, before anybody relies on the answer (`queries/limits.rs`).
- A relay posts every note. A note counts towards no balance until its sale has passed, and is in no claim before that.
- The relay judges a sale whole, when she has named and released it. One that fits passes.
- One that does not fit passes if she says that she has given goods, and an unmodified wallet could have accepted it. `Leeway` knows that: it has each limit that she may have believed, and until which height.
- Any other is withdrawn from the session, so that it hides no letter and keeps no sync waiting. The next session, or news of her pass, shows it again.

An unmodified wallet keeps its balance and its awaited sales within the limit that it knows. All other money comes in only while it fits. So she never has more than that limit on top of what she had when money last fitted, which is at most twice the limit for a wallet that was within it.
A suspension is a limit of 0, and needs no rule of its own.

She has *heard* of a lower limit once she answers a state that was offered after the news. Nobody collects without that. The news goes behind the directory, as the limits are there.

**What would not have held.**

| Idea | Why not |
| --- | --- |
| Never refuse a note that she calls accepted | A modified app ignores its suspension. So does any restored app, which calls every note accepted for 30 days |
| A timer from her acknowledgement | She can hear in a wake that is too short to collect. A modified app never acknowledges |
| Any signature in a session that told her | It can cross the news |
| Only a state that is newer than this session's greeting | A modified app signs each draft one session later. So the state of the first telling is stored |
| A sum of the sales that did not fit, less what she has paid since | It needs a write for each payment and withdrawal. The balance at the last fit gives the same bound |
| Leaving a barred sale shown | Apps of 0.9.0 would wait for it in every sync |

A restored wallet cannot tell which notes its lost phone accepted. It now names its own accepted sales first, so that the others do not take their room.

**The tests** are in `sim/tests/flows/passes/sales.rs`. `notes_reach_a_suspended_wallet_for_only_a_day_after_it_was_told` went with that day. `a_modified_app_gets_no_notes_that_were_backed_after_it_had_heard_of_its_suspension` guards the same promise, with no day.

**The cost.** With passes on, one more write for each note. A wallet that has heard of no limit can take any notes that were backed before it does.
