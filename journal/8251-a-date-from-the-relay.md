# The history takes its date from the relay

A fast clock hid lines from statements, and a slow one changed past days. When a clock steps back, the chain shows the step, but not which side of it is true.
0.8.0 guessed that the longer spell was. The relay's replicas already agree on the day for their books, so the greeting now has the leader's time: about six bytes,
and no round trip. The guessing is deleted, and the corrections that it stored are kept.

## Who is believed

The relay is not trusted, so its word dates lines and nothing else. The wallet keeps the last time at which word and clock agreed, with its height.

| Case | Rule |
| --- | --- |
| The word is behind that time plus the blocks since | Ignored, even if the clock agrees. The chain can stall, but never runs fast. |
| Word and clock differ | The one nearer to the chain's count wins. A floor alone would let a relay date every sale a year ahead. |
| They have never agreed | The word is believed, unless it would move lines that span over two days. The span counts lines that were moved before, or a relay could move all by small steps. |

## Options that were dropped

All are from reading. Only the chosen design was built.

- **Clamping the leader's time into the agreed day.** That tells a time which is known to be wrong. A leader with the wrong day now says nothing.
- **The boot clock alone between syncs,** as for [`accept`](8250-the-boot-clock-counts-for-accept.md). A virtual machine that is paused overnight would date each morning's first order yesterday.
  The next word corrects a date that is ahead, and nothing corrects one in a past day, so in doubt the later time is taken.
- **Dates that stay open until the next sync.** Statements, the diary and joins of lines would all need a second kind of date.
- **Keeping the calendar in the account.** Only the history needs it, so it lies beside the setbacks, and the state machine gets an offset. The simulator's relays tell no date.

The row is written when the boot or the date changes, and about once a day. Events keep the wall clock's time, as an office forgets them by that clock.

## Tests

The statement tests that fed the old guess with heights now play a device with both clocks and a relay, in `statement/tests/clocks.rs`, under their old names.
`was_fast_from_the_first_line` gained the sync that tells the date. `a_clock_that_is_a_week_behind` passes as it was.
The tests in `market/days.rs` and the `market` part of the promises passed days by setting only a wallet's clock, which the relay now corrects. They set the servers' clocks with it.
All of that market now shares each night, so a night lasts 3 to 5 hours, not 3 to 15.
