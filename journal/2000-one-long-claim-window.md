# One long claim window

## The problem

A claim lock's window was a quarter of the time left, and as little as 5 blocks. The cutoff was 30 blocks before the expiry.
So a payee near its cutoff had about ten seconds on chain, and a relay had two blocks for each of its own transactions. Several
known issues had that one cause: stalled claims that overfill their window, trunk locks that overfill their last blocks, two
blocks with no leader, and payees that were refused a lock because they could not have claimed it alone in time. Places
(journal 216) rationed short windows at the towers, and closed only the case of one relay.

## Options

| Design | Result |
| --- | --- |
| Keep the cutoff, and let locks time out after the expiry | A stranger pays its own second phone, signs the claim lock, waits for the refund and claims on chain. It needs no flood. A run with timeouts 900 blocks later gave *refunded: true, paid: true*. |
| The same, but the refund waits for the lock | The true expiry is later than the one shown, for every payee that loses coverage in mid-claim. That breaks promise 1. |
| More admission control at the towers | Journal 1084. It cannot bound several relays together. |
| An earlier cutoff, and one window of 900 blocks | Chosen. |

The chain cannot tell a relay that knows a preimage from one that does not, so the payee's whole window must lie between its reveal
and the expiry. A window of 900 blocks has 1.8 million slots, and a relay's 50,000 channels have at most 200,000 locks.

## Decisions

- **A directory that names no margins has the long ones.** The first idea was a new directory that an upgrade signs. A wallet with
  the older one would then have gone by the short margins until its relay chose to show it the new one. With the default, no
  program of this release can run on short margins unless the authority has signed them, and a wallet refuses a later directory
  that changes them. A directory has the lowest version that can express it, so old signatures hold.
- **Held payments get the new cutoff too.** To keep the old one for them would mean to keep claims with a window of 5, and with
  them all that this change deletes. So exactly those payments are refunded that cannot have a whole window.
- **A lock that an older release signed is still opened.** Its timeout is up to 215 blocks later than this release would sign.
  A wallet that judged it by the new margins would withhold its preimages on chain.
- **A trunk's kind carries its timeout,** as that is in its scripts. Older trunks are replaced like the kinds before them.
- **Users give the time to collect.** The default life is 44,400 blocks. The checks that a guessed height changes a life by at
  most 1% now count from the time to collect: 1% of a life of 1,215 blocks would have been 12 of the payee's 15.

## Costs

A payee must wake 40 minutes before the expiry, and not one. A lock whose payee vanishes near its cutoff stands for up to 40
minutes longer. Tests that follow a lock to its timeout mine 1,200 more blocks.

All locks of a batch have its first timeout, as a payee opens them all or none. So a far payment that shares a batch with one that has
lapsed waits for that timeout. That is a known issue. A batch for each cutoff would end it, and cost a merchant a round trip for each.

A relay used to close over an abandoned claim well before the cutoff, and its payee then claimed on chain. Now it closes 25 blocks
after the cutoff. A payee that returns in time finds its channel open, and one that does not is past its cutoff.

## Runs

The machine was shared, at loads of 55 to 80, so no time here is a measurement.

| Run, with long margins | Result |
| --- | --- |
| `scenario storm --scale 0.25` | Audit clean. Of 5,000 payments with one cutoff, 1,838 were delivered and the rest refunded. None was missed, and no channel closed. |
| `scenario headline --scale 0.02 --seconds 180 --tower-history 0` | Audit clean: 113,570 payments, none missed, no close. Four targets for latency were missed. |
| The same at `--scale 0.05` | Failed in its set-up: 168 of 100,000 channels found no free coin at their relay. The cause was a cap on diaries' first pages, which is gone. It was not run again. |
| `scenario breach --scale 0.1` | Audit clean: 2,000 breaches penalized in 10 blocks. |
| `scenario outage-past-expiry --scale 0.1` | Audit clean. Its blocks now take 40 ms, so that an outage of a minute outlasts the margins. |
| 2,000 seeds with faults | 9 failed. Eight were in diaries and restored histories. In one, a payee that had published a revoked state waited over 30 s. |
| 1,000 seeds, `--cheat relay` | No phone lost money. In 9, a history listed a payment twice after several restores. |
| 1,000 seeds, `--cheat phone` | In 4 a relay lost a lock, all on a ledger that forgets. That is a known issue. |
| 1,000 seeds, `--cheat peer` | One panic, in the cheat's own arithmetic. |
| After fixes to the diary, on fresh seeds: 1,000 with faults and 600 with `--cheat relay` | None failed. |

## Tests that went, or changed

| Test | Why | What guards the promise now |
| --- | --- | --- |
| The simulator's `cheats/places.rs`, the tower's `rules/places.rs`, three tests of places in `cheats/groups.rs` and one each in `wire` and `flows/slow_links.rs` | Places are gone | `cheats/windows.rs`, `the_stalled_claims_of_a_removed_group_are_paid`, and the simulator's check that no phone reveals under less than the window |
| `locks_that_a_release_took_in_advance_pay_payees_that_wake_by_the_cutoff` | Its payments lived 55 blocks, so the upgrade refunds them | Its twin, which checks that refund on the same data |
| Tests that waited for a relay to close before the cutoff | It no longer does | The same tests, with the relay's commitment published early |
| Tests that forced a cancellation or a late reveal by dropping a question for places | There is none | The same tests, with a letter withdrawn or a signature held up |
| Tests with a flood of 30 blocks | It would have ended 1,100 blocks before the timeout, and the test passed for nothing | The same tests, with a flood until the expiry |
| The grid of live states | A claim that timed out is now paid, after the wake, and needs a second deposit | Its limit on fees counts each of at most two deposits |

`a_relay_that_takes_seconds_to_answer_keeps_its_trunks` still fails. Its relay never recovers, and no margin outlasts that.
