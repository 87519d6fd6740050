# Tests for eight open bugs

Each is an expected failure. None is fixed.

| bug | test | what it shows |
| --- | --- | --- |
| 763 | `by_keeping_a_late_payees_child` | After a flood at 600 times the usual fee, a miner takes all of a payment of 200,000. |
| 711 | `confirms_late_has_its_fee_shown_once` | That fee is shown as 400,000, if the payee had a block in which to count the payout. With none or two it is shown once. |
| 512 | `a_zeroed_sector_does_not_silently` | The chain starts a block short. |
| 808 | `a_payee_whose_payment_has_expired` | The payee sleeps in its top-up. 808's two seeds, whose payee was awake, no longer show that close. |
| 980, seed 93013963 | `closes_unused_channels_still_gets_another` | After four closes, the only relay refuses. |
| 846 | `a_trickled_backup_holds_up_no_later_sync` | The third sync is held up again. |
| 561 | `two_restores_in_one_block` | A given-up restore with a fast clock supersedes the later one. A later one with a slow clock did not lose in the scripts that were tried. |
| 630 | `a_sleeper_with_an_outcome` | A retired relay keeps the channel. It does not if the phone has heard all. |
