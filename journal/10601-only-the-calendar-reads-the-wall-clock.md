# Only the calendar reads the wall clock

**Found by** an independent test of a first month's use.

**How it showed.** With a clock that was wrong, or was put right:

- A payment that was seconds old was rejected as a day old.
- Every order with an expiry was refused as expired.
- A restore moved sent payments to other days, and a day opened below zero.
- A new wallet's first deposit stayed two days in the past.
- A token spent its daily limit twice in ten seconds.

**Cause.** The wallet had the relay's date and a boot clock, and used them only for the history and for `accept`. All other times were raw readings.

**Fix.** There are two types, and no public way to make either from a number. A `Date` comes from the calendar. A `Stamp` starts a wait, and has both clocks, the date and a height.
Clippy refuses the wall clock and `Moment::of_ms` in the wallet, the daemon, the bindings and the wallet's commands.

| Time | Now |
| --- | --- |
| The outbox's wait | By the boot clock. After a reboot or a step forward, the payment is neither offered nor rejected until the relay has told the date. |
| An order's expiry | A date on both phones. `pay` refuses only what has surely expired, and leaves the rest to the outbox. Notes cannot wait, and go by the likely date. |
| A sale's date, which its page has | The line's own date. |
| The first lines | The wallet notes when it made each. The first word moves those of the same boot, and the diary gets the deposits again. |
| A token's charge | It ends when the boot clock has counted a day, or the calendar and the chain both have. A charge with no height counts from the next height. |
| Events, profiles, contacts, grants, certificates, support codes, an app's next sync | The calendar. |

A word is now also stored when the wall clock's error has changed. The old one made the date wrong after the next reboot.

**Left on the wall clock.** Timers within one stretch of coverage; the guess of a height that the relay checks; the list of silent towers; and a webhook's timestamp, as its receiver often shares the clock.

**Dropped, from reading.** Ending a charge by the calendar alone: a till that boots with a slow clock dates charges in the past until it has coverage.
Judging the outbox by dates alone: after a flat battery the date lags by the time that the phone was off.

**Tests.** `market/wrong_clocks.rs`, and those in `serve/src/spending.rs`, which replace `a_charge_under_a_fast_clock_ends_a_day_after_the_clock_is_put_right`.
`the_outbox_keeps_a_payment_for_a_day_whichever_way_the_clock_goes` passed a day by setting the clock, and so asked for the bug. It now has its old cases across a reboot, and the mended clock within one boot.

**Cost.** About 35 bytes in each sent payment's row. One round trip for some offers after a reboot. While the chain stands still across a reboot, a charge lasts longer than a day.
