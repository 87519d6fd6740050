# An idle wallet never heard of its limit

**Found by** an independent test of a market with passes on. [10013](10013-a-restored-traders-pass.md) had left it open.

**How it showed.** A trader who had once been restored was suspended, synced, and a day later was paid 85,000 in new notes that her own `accept` had refused. With a limit of 30,000 she was paid 900,000.

**The cause.** A limit counted as heard only at a step of her channel. A sync makes none, so the first was the claim itself, after the sale had been judged.

**The fix.** She has heard once she has answered all that she was told. `Ready` answers the greeting, so apps of 0.9.0 count too, and a sync sends nothing more. `KnowsLimit` answers news in an open session. The session counts what is unanswered, as an answer can cross later news. The wallet stores its turn before it sends either.
A step still counts, so an app that withholds its answers cannot collect without hearing. It gains what it would by staying offline, and no more.

**Not taken.**
- A bound in time for a phone that never answers. That is the lost greeting, by which 0.9.0 took honest sales.
- No leeway for a restored wallet's guesses in notes that were backed after the restore. The documented bound holds without it, and the old phone may still be at the stall.
- Hanging up on news, so that only greetings tell. A census would cut every session.

**The tests** are in `sim/tests/flows/passes/hearing.rs`. `an_idle_trader_that_knows_of_her_suspension_gets_no_new_notes` was expected to fail. It is now a plain test, and also covers a trader who is connected.
