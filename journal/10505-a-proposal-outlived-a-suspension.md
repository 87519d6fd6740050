# A proposal outlived its payer's suspension

**Found by** an independent test of the core.

**How it showed.** A wallet paid 60,000 in a wake in which no answer came back. It was suspended, and that was in force. At its next sync the payment was saved, and then delivered.

**The cause.** The relay asked the pass only as it proposed the hold, and a proposal stands until its phone signs. So a modified app could also hold a signature back for a day, and pay the day's limit twice.

**The fix.** Before it takes a phone's step, the relay asks the pass again for each hold that is still only proposed. One that fails ends as if it had been called off, and the phone hears that ahead of `Saved`. One that passes counts from this hour.
Calling proposals off as a suspension arrives would have left the day's limit open.

**The tests** are in `sim/tests/flows/passes/saving.rs`.
