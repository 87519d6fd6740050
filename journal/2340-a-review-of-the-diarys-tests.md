# A review of the diary's tests

Tests of a restore from a backup alone first erase the diary. The question was whether that hides a wrong answer from a wallet that has one.
So `erase_diary` was made to do nothing. Of 41 tests in and around its callers, 13 then failed, and each failure was read.

| Tests | With a diary | Verdict |
| --- | --- | --- |
| Two of a larger letter, in `backups` | *Received* once, for the true 200,000 | Right. `the_diarys_amount_stands_against` now guards it |
| `an_altered_backup_is_refused` | All four are refused, and nothing is signed. The true balance is *stuck* | Right |
| Two in `swept_states`, one in `losses` | *Received* and *refunded*, where a backup alone gives *elsewhere* | Right |
| `a_restore_with_a_slow_clock` | It moves to another relay than the test expects. With that one killed in its place, it moves again and is paid | Right |
| Two in `copies`, two in `departures`, one in `lives` | It knows its old relay, and moves or opens a channel by itself if it must. A payment to its first invoice arrives. After a retired relay's close, the balance is 0 for under 0.5 s, while the wallet is still restoring | Right |
| `a_vault_that_a_backup_leaves_out` | 1,198,998 is *stuck*, which is true, but a hold of 1,002 is in no part of the balance. With an honest backup it is in `sending` | **Wrong.** `leaves_out_stays_in_the_balance` is an expected failure |

The other changes were only read. The new expectations in `copies`, `restoring` and `forgotten_ends` name an exact amount or outcome, and the last keeps its old case as an expected failure.
`fund_with` and `a_relay_cannot_make_up_a_restore` reach the same points as before, and assert the same. So does `a_full_group_sends`, but its
new order steps round a bug: no channel opens or is spliced while its relay's diaries are full. `many_strangers_pages_stop_no_top_up` now shows that.

## Old ids

In the simulator, a payer that woke 90 and 180 days after a payment was restored without its id. That run takes 270 s and about 2 GB, so the test that stays is of the diary's writer alone.

## A restore at 8 kbit/s

It was put down to many open payments, but one is enough. These are single runs of `tallyfern run` on packet links, with two relays. The phone wakes at 8 s, and the drain mends its link at 128 s.

| Release | kbit/s | Open payments | The old channel's close confirms | The next channel is open |
| --- | --- | --- | --- | --- |
| 0.7.0 | 64 | 1 | 10 s | 19 s |
| 0.7.0 | 32 | 1 | 12 s | 25 s |
| 0.7.0 | 8 | 1 | 34 s | Only in the drain |
| 0.7.0 | 8 | 150 | 60 s | Only in the drain |
| 0.6.2 | 8 | 1 | 10 s | Only in the drain |

So the diary delays the close, and is not why the restore does not end. That cause is not traced. Behind a kernel's shaper, `restore --wait 180` with one payment exited with 1 after 48 s.
