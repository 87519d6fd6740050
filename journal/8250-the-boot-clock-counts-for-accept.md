# The boot clock counts for `accept` and for restores

An offline trader judged a ticket by her wall clock's progress since her last sync. A clock that stood still let her take a ticket that
had run out, and one that a flat battery had reset refused everything. [7404](7404-clocks-and-tickets-that-stay-open.md) said that a phone has no
second clock. It has one while it is on, and its boot id tells when it was off.

## Options

| Option | Outcome |
| --- | --- |
| Refuse after a reboot, until a sync | Rejected in review. A flat battery in a market with no coverage is far commoner than the bug, and would end her day. |
| Take the date from the relay | `accept` needs only elapsed time, and a relay is not trusted for time (R4). |
| Believe the boot clock alone within one boot | A paused virtual machine keeps its boot id, and only its wall clock catches up. It would silently accept what 0.8.0 refused. |
| The boot clock, and say when it cannot be checked | Chosen. |

The last known height is stored with both clocks. Elapsed time is *measured* within one boot, and otherwise *presumed*: the larger of the wall clock's
progress and the uptime. A presumed time is given back as `clock_unchecked`. A wall clock that is over five minutes ahead of the boot clock counts as presumed too.
Where the system has no boot id, as on Apple's, a boot is the same while both clocks keep pace. That path has only unit tests.

Two details came from thinking through a second flat battery:

- A sale stores the presumed time, not the wall clock's. Otherwise a sale in 1970, the right time and another reboot would count as 57 years.
- While the time is presumed, a relay's signature at a much later height is believed, and moves the presumed time on. It used to refuse the sale.
  A lying relay can so make her refuse others until a sync, as it already could by six hours with each ticket.

The guess in an early offer and a buyer's choice of notes still use the wall clock. The relay checks the first, and the trader the second.

## Restores

An unfinished restore gave way to another only if both the clocks and the blocks said that the other was later. Two clocks a day apart defeated that.
Now the other phone's clock counts only for a restore that has waited a minute or less, which blocks are too coarse to place. The wait is counted as above,
so a new phone whose clock is set as it finds coverage no longer seems to have waited for days. The cost: while the chain stands still, a restore that has waited
can give way to an earlier one. Repeating it works.

## Tests

`the_time_left_is_judged_by_the_clocks_progress_and_a_clock_that_went_back_judges_nothing` asserted the old rule, and is gone. The tests in `flows/stall/clocks.rs`
guard its promises: a steadily wrong clock does no harm, and hours on the wall clock count after a reboot.

**A fault of that rule.** Blocks alone, less their two of slack, took a restore from a few seconds earlier for a later one, so the newest phone turned
read-only (seeds 1099997012 and 1099999666). The slack now favours whichever order the two clocks give.
