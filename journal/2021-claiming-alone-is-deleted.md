# Claiming alone is deleted

**Problem.** While one tower could read a record, a payee that had revealed could not safely keep silent. It revealed only what it could rescue, timed its link to know
what that was, closed after 5 blocks without a settlement, and probed the mempool for claims whose answers were lost. Journals 940 to 944 are the last of many fixes to that.

**Chosen.** With journal 2020, silence is safe. A payee shows a preimage on chain only if two towers have its record or its relay has shown it. After a close it sends the record
directly. `rescue.rs`, `towers/timing.rs`, `closing/stall.rs`, the fades, the probes and `Urgency::Alone` are gone.

Twelve expected failures now pass: the colluding tower, the padded record on a narrow link, three late or outbid claims, the flood that was over, and six cases of slow
payees or a restart. So do a backlog of 1,000 at a round trip of 3 s, and two large unopened locks.

Two things had leaned on it without saying so:

- The rescue's margin kept a slow relay from beginning a claim in the last three blocks. Without it two overload tests ended in a close. A slow relay now adds those blocks itself.
- A relay showed a preimage in its greeting only for as long as it waited for the lock. A payee that woke later kept silent, and lost a delivered payment if no tower had claimed it. A closing channel's payee is now always shown them.

## Tests that went with it

| Gone | What guards the promise now |
| --- | --- |
| `a_payee_closes_over_a_short_stalled_claim`, `a_relay_that_feigns_a_slow_link`, `a_slow_payees_longer_wait`, `a_long_claim_that_is_past_its_deadline_is_closed_over`, `a_payee_closes_over_a_long_claim_whose_record`, `a_relay_that_keeps_a_payee_busy`, `a_second_handset_may_close_over`, `a_close_over_a_stall_has_its_cause` | `a_payee_that_closes_takes_a_stalled_claim`, `one_tower_takes_a_stalled_claim`. The simulator now calls any such close unexpected |
| `a_lock_that_is_held_back`, `early_pongs_do_not_rob`, `a_payee_at_3_seconds_that_stays_awake`, `a_payee_that_stays_awake_claims_the`, `a_payee_reveals_no_batch_that_it_could_not_claim_alone`, `near_the_cutoff_a_narrow_link_is_timed` | `a_colluding_tower_cannot_rob`, `the_largest_batch_is_paid_after_a_close_though_every_quota_is_full` |
| The tests of fades and of a padded lock's bytes and fee in `late_claims`, and `a_payee_has_three_blocks_before` | `a_lock_is_opened_with_two_thirds`, `a_padded_lock_is_paid`, `a_claim_just_before_its_timeout`, `in_the_first_third_of_the_window_and_else_silent` |
| `a_claim_whose_answer_was_lost_is_raised`, `a_claim_that_is_out_is_raised`, `a_full_claim_that_may_be_out_is_raised` | `a_payee_that_wakes_in_a_flood_and_sleeps_again_is_paid_by_its_towers`, `a_payee_that_stays_awake_outbids_a_later_flood` |
| `a_small_lock_is_claimed_in_a_flood_or_its_preimage_is_not_shown`, `a_full_second_stage_beats_twice_the_usual_rate_or_is_not_shown`, `a_payee_does_not_show_its_preimage_` | The same two, and `a_payee_that_reaches_only_one_tower_shows_nothing` |
| `known_limit_a_colluding_tower_can_rob_one_batch` | `known_limit_a_colluding_tower_robs_a_payee_if_a_second_tower_stays_down` |

`one_tower_takes_a_stalled_claim` now lets the record stand for 5.5 s before it kills two towers, which is the cost that journal 2020 names. The tests of undone claims stop
the towers after the claim, where they used to blind them before it, and accept any of a lock's successes.
