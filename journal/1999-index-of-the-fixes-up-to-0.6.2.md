# Index of the fixes up to 0.6.2

An id such as *relay-1 3* is a review of 0.4.0 and a number in it. *Kn* is one of that release's known faults, and *Pn* is a promise of `tools/promises`.

## Open in 0.6.2

Many of these have since been fixed: the [known issues](../docs/known-issues.md) are the current list. A test is a filter for `cargo test --workspace`.

| id | state | journal | tests |
| --- | --- | --- | --- |
| K8, wallet-1 5 | Open; partly | 408, 920 | `a_colluding_tower_cannot_rob_a_payee_that_loses`, `its_claim_record_on_a_narrow_link` |
| A slow payee that is alone, and the cost of its fix | Partly | 803, 940, 1000 | `is_paid_too_late_to_claim_alone`, `that_needs_a_top_up_is_paid_if_it_wakes`, `a_backlog_of_1000_near_its_cutoff`, `its_reveal_near_the_cutoff_is_lost` |
| wallet-2 1; transactions 3, 4 | Partly | 404, 406, 620 to 626, 701, 702, 711, 924, 992 | `a_second_stage_outbids_a_later_flood`, `a_claim_just_before_its_timeout`, `an_unopened_lock_of_200`, `an_unopened_lock_with_a_later` |
| New: a payee pays for padding in a flood | Open | 1182 | `pay_for_its_relays_padding` |
| New: a lone payee pays for a flood that is over | Open | 406, 1320 | `does_not_pay_for_a_flood_that_is_over` |
| towers 5 | Partly | 489, 573, 721, 726, 727, 730, 1080 | `shams_that_cost_more_than` |
| transactions 1, 2; chain 1, 5; relay-1 7; K23, K34 | Partly | 462, 515, 580, 590 to 592, 640, 642, 645, 700, 722, 741, 746, 750, 860, 1081, 1083 | `when_two_blocks_have_no_leader`, `in_a_channel_of_an_older_kind_cannot_cycle`, `keeps_no_penalty_out_of_a_dearer`, `keeps_no_claim_out_of_a_dearer`, `an_older_release_is_not_cycled_out`, `next_block_of_a_ledger_that_forgets`, `forgets::a_peer_cannot_cycle_the_child`, `forgets::a_payee_cannot_cycle_its_relays_commitment`, `forgets::a_payee_gains_nothing_by_a_pin_that_a_miner`, `replacements_and_refusals_pins_nothing`, `a_flood_that_raises_the_quote`, `a_decoy_does_not_use_up`, `pins_on_a_commitment_and_then` |
| K9 | Partly | 710, 798, 1084 | `stalled_claims_that_overfill` |
| K16, wallet-2 3 | Open; partly | 421, 562 | `the_words_alone_get`, `a_restored_wallet_sweeps_the_vault` |
| relay-2 2 | Partly | 470, 740 | `a_payer_that_shows_its_preimage_before` |
| K32 | No fix | 724 | `a_payee_keeps_its_gain_in_a_void_channel` |
| K15 | Open | 905, 1020, 1028 | `the_loss_of_its_last_write_alone`, `with_no_id_is_new_only_after`, `an_id_that_was_paid_before_a_restore` |
| An old file under a later log | Partly | 1500 | `whose_open_payment_has_ended_since`, `has_lost_its_latest_payment_is_a_copy` |
| A leave that an earlier coin calls off | Open | 1501 | `a_coin_from_before_a_leave` |
| A restored copy cancels a withdrawal (seeds 100055401, 100063257) | Open | 1700 | `a_restored_copys_withdrawal_waits_for_the_close` |
| A report that no backup has | Open | 1504 | `a_backup_of_the_file_alone` |
| K36 | No fix | | `an_image_of_a_whole_phone` |
| No backup from an abandoned relay | Open | 1121 | `lost_while_it_leaves_an_abandoned_relay` |
| Going back to 0.5.0 | Open | 1109 | `keeps_an_older_release_away` |
| transactions 6, in records from before 0.6.0 | No fix | 722 | `a_penalty_of_an_older_release_secures` |
| P9, a lock's dear rung | Open | 905, 975 | `costs_no_victim_two_dear_rungs` |
| K3 | Partly | 700, 703, 709, 815, 749, 924 | `each_of_ten_sales`, `a_phone_that_refuses_the_newest_kind`, `does_not_burn_its_relays_reserve`, `strangers_get_no_more_room` |
| relay-2 6 | Partly: a relay's own tiny locks, and older trunks | 740, 750, 1084 | `by_publishing_its_tiny_locks`, `the_host_of_an_older_trunk_pays` |
| New: lone timeouts overfill the blocks | Open | 1081, 1183 | `overdue_trunk_locks_that_overfill`, `though_their_peer_takes_one_late` |
| K2, K31 | Partly; no fix | 426, 475, 610, 924 | `does_not_keep_a_refunded_payment`, `it_lapses_though_an_older_release` |
| K20, K35, relay-2 8 | Partly; no fix | 474, 476, 508, 612, 613, 713, 744, 885 | `a_replica_that_lagged_does_not_lead_an_emptied`, `does_not_vouch_for_old`, `a_payees_relay_cannot_deny` |
| K21, relay-2 9 | Partly | 458, 459, 464, 581 | `amends_that_are_offered_again`, `back_after_over_100_blocks`, `what_has_crossed_a_void_trunk` |
| K4 | Partly | 427 | `the_state_before_a_delivered_hold` |
| relay-2 5, in data of 0.4.0 | Partly | 471, 611 | `a_secret_of_an_older_relays_void` |
| outages 3 | Partly: what a liar could stage | 780, 783, 1042 | `a_second_loss_within_the_pause`, `a_peer_that_shuns_the_followers`, `towers_that_are_silent_only_to_the_leader`, `is_silent_only_about_claims`, `something_else_now_and_then` |
| A tower that is too far from the chain | Partly | 1100, 1520, 1652, 1660 | `a_tower_that_is_over_5_s_from_the_chain`, `while_a_slow_page_comes` |
| Slow links between servers | Partly | 1520 to 1523 | `a_relays_leader_reads_a_page`, `refills_at_one_megabit`, `answer_only_the_leader_too_late` |
| A far leader that does not hand over | Open | 1521, 1661, 1695 | `chain_link_is_reset_every_8_s`, `reads_of_the_tip_are_all_late` |
| A leader that only phones lack; a chain link that is dropped silently | Open | 1163 | `a_leader_that_only_phones_cannot_reach`, `if_a_firewall_has_forgotten` |
| A late hand-over when all disks are slow | Partly | 1291 | `far_slower_than_two_slow_followers` |
| A slow leader with a hung follower | Open | 1620 | `a_slow_leader_with_one_hung_follower` |
| A damaged leader with a slow heir | Open | 1291, 1401 | `a_damaged_leader_hands_over_though` |
| Queued log lines at a panic or a new start | Open | 1292, 1401 | `a_panic_keeps_the_lines`, `says_why_it_starts_again` |
| A group's lost records | Partly | 783, 1043, 1232, 1301, 1340 | `towers_that_are_wiped_in_turn`, `towers_that_were_replaced_in_turn_unseen`, `towers_that_a_relay_has_never_met` |
| An old value of a setting | Partly | 1300, 1340 | `an_old_value_of_a_setting`, `a_dead_hosts_successor` |
| Disks that root put back; `add-relay` with a tower down | Open | 1340 | `a_start_gives_a_disk_that_was_put_back`, `while_one_tower_is_down_and_its_mates` |
| A full group is not restarted | Open | 1650 | `a_tower_of_a_full_group_can_be_restarted` |
| A needed tower beside an unreached one | Partly | 1541, 1651 | `is_not_restarted_after_its_unreached_mate`, `is_not_stopped_while_its_relay_has_no_leader` |
| An install that is not synced | Open | 1440 | `an_install_is_synced` |
| An empty chain that `deploy` does not start | Partly | 1233 | `is_not_started_while_all_nodes_are_down` |
| transport 4 | Partly: a replayed hello | 526 | `its_hello_comes_16_more_times` |
| A refund with no towers; a withheld verdict | Open | 426, 1163, 1480 | `a_refund_is_shown_only_once_the_towers`, `a_payment_whose_token_never_comes` |
| A sleeper that knows no running server; a few refunds at 8 kbit/s | Partly | 1120, 1330, 1401 | `goes_alone_after_a_wake_in_vain`, `after_all_its_relays_and_towers_are_replaced` |
| Waits in a close or an outage | No fix | 1461 | `in_time_though_its_channel_is_closing`, `in_time_though_its_payers_relay_is_out` |
| A relay that is far from the chain | Open | 1160, 1460 | `seconds_from_the_chain_pays` |
| A wait of 47 s after a deep reorg | Open | 551, 1221, 1461 | `a_close_that_funded_its_top_up` |
| K11 | Open | | `two_sound_replicas_serve` |
| K10, towers 8 | Partly | 492, 817, 749 | `many_funded_channels_cannot_fill`, `cannot_shut_the_direct_route` |
| chain 6, 7 | Partly | 520, 528, 723, 921, 950, 951 | `many_spends_with_a_little_padding` |
| storage 9 | Partly: damage that takes the last receipt too, or lowers the first write's number | 512, 852, 984, 1040, 1230, 1231 | `takes_the_last_receipt_too`, `a_lowered_number_does_not_hide` |
| transport 2 | Partly | 519, 593, 922 | `no_one_request_ends_it` |
| Long writes in a large store | Open | 1045 | None |
| K27 | Partly: keys, and time for each source | 1041, 1233 | `configs_hold_no_seed`, `a_full_listener_seats_a_phone`, `a_phone_that_is_talking_keeps_its_seat`, `a_direct_phone_that_has_filled_the_room` |
| K12, K29 | Open; no fix | | `a_refund_in_a_closed_channel`, `a_refund_comes_by_its_expiry_though` |
| K17 | Partly | 837, 841, 1104 | `a_restore_finds_a_payout_that_is`, `finds_only_a_stopgap`, `a_payout_that_its_relay_hides` |
| A restore whose relay has ended | Partly | 1310, 1311 | `while_a_retired_relay_has_the_balance`, `from_a_removed_relay_with_no_deposit` |
| K13 | Partly | 443, 819 | `payments_that_together_need_more_room` |
| relay-2 1 and relay-1 11, in data of 0.4.0 | Partly | 403, 460, 583 | `the_tiny_holds_of_an_older_release` |
| K6 | Partly | 1060 | `takes_seconds_to_answer_keeps_its_trunks` |
| Two starts in 3 s when all turns are slow | Open | 1261, 1401 | `whose_turns_are_all_slow` |
| outages 2 | Partly | 795, 905 | `a_payer_on_a_narrow_link_hears` |
| A splice with a void coin | Partly | 1140 | `has_voided_does_not_keep_its_payee_waiting` |
| K7, and the cost of K1's fix | Partly | 440, 551, 600, 703, 797, 798, 802, 804, 808, 905 | `a_slow_link_that_loses_packets`, `a_slow_payee_is_topped_up_in_time`, `seeds_with_slow_links`, `a_backlog_of_120_is_paid`, `when_blocks_overtake_its_claim`, `a_payee_that_wakes_just_past_the_cutoff` |
| A tower that has just lost the chain | Open | 1001, 1204 | `a_short_life_is_whole` |
| A slow link's receipts | Partly: over ten pending | 808, 1024 | `a_backlog_that_a_slow_link_left_pending` |
| K14, relay-1 15, K33 | Partly; open; no fix | 818, 742 | `though_strangers_have_moved_there_first`, `a_phone_cannot_stop_a_payment`, `a_payment_at_its_cutoff_waits` |
| K18, K30 | Partly | 566, 923, 980 | `amends_that_come_after_130_blocks`, `a_victim_that_is_restored_long_after`, `a_payee_that_has_forfeited_a_claim` |
| K19 | Partly | 429, 565, 847, 898, 1025 | `a_withdrawal_that_waits_for_a_new_deposit_says_so`, `a_withdrawal_whose_splice_wins_after_all` |
| K28, after a penalty | Partly | 831, 842, 896 | `not_received_after_a_restore_and_a_penalty` |
| relay-1 9 | Partly | 584, 646, 647, 816, 748, 1061 | `a_made_up_letter_that_lasts_does_not`, `sleeps_for_three_hours_in_a_lapsed_top_up`, `has_used_and_paid_back` |
| wallet-1 6, in a shared lock | Partly | 423, 765 | `letters_that_shared_a_lock` |
| New: a denied claim that lapses | Partly: after a breach, a restore or a reorg | 993, 1002 | `denied_claims` |
| New: what a lost phone had shown | Open | 762 | `forgotten_ends` |
| wallet-2 6, wallet-1 8 | Partly | 422, 425, 563, 845, 846, 896, 984, 1025 | `old_payments_that_a_backup_lists_do_not`, `a_trickled_backup_holds_up_no_later_sync`, `do_not_share_an_id_in_the_events` |
| wallet-1 10 | Partly: two restores in one block | 561, 844, 984, 1025 | `two_restores_in_one_block` |
| K22 | Partly: a phone that never wakes | 630, 984 | `a_sleeper_with_an_outcome` |
| A handover that forgets a visit | Open | 1701 | `a_refund_that_came_with_the_handover` |
| outages 4 | Partly | 650, 781, 853, 960, 980, 1220, 1460 | `a_close_with_no_lock_on_a_sleeper`, `may_have_paid_nothing_for_a_top_up` |
| A window under 30 | Open | 195, 960 | `a_relays_restart_costs_a_payee_no_channel` |
| A trunk breach's books | Open | 960, 1084 | `the_books_of_a_trunk_breach` |
| Two refusals | Partly | 1442, 1443 | None |
| Two amounts that are shown twice | Open | 1445 | `has_come_back_on_chain_is_not_also_sending`, `shows_no_coin_that_its_successor_has_spent` |
| A refund one block late, with no outage noted | Open | 1421 | `catches_up_just_as_a_block_comes` |
| A second handset's right cancellation fails a check (seed 100009152) | Open | 632, 1700 | `a_second_handset_may_cancel_a_withdrawal` |
| An abandoned relay that is removed too soon | Open | 1543 | `kept_until_its_payers_can_hear` |
| A letter that outlives its payment | Partly | 1580 | `its_refund_was_missed_and_forgotten` |
| A withdrawn letter, and then old disks | Open | 1580, 1690 | `a_refund_that_old_disks_have_lost` |
| An early refund whose hold is on chain | No fix | 1582 | `comes_back_is_shown_only_after_its_expiry` |
| An undone withdrawal that stays *withdrawn*; a close with no known cause; a replaced penalty fails `tallyfern-check` | Open | 1572 | None |
| A penalty that is listed twice | Open | 1583 | `lists_the_penalty_of_a_void_splice_once` |
| A leave in mid-move; a first `up` that is killed | Partly; open | 1601, 1605 | `has_left_in_mid_move_is_paid`, `a_first_up_that_is_cut_short` |

Every other id below is fixed. K37 to K41 are no bugs.

These suspicions of the reviews were neither proved nor dismissed:

| source | suspicion |
| --- | --- |
| towers, [725](725-review-of-penalties-and-the-quote.md) | A tower's start may be slow, as it reads all the claims that it had kept on disk. |
| K17, [842](842-review-of-the-wallets-fixes.md) | A restore in mid-splice may refund a hold early. It did not in 32 orders of events. |
| [741](741-a-success-in-the-mempool.md) | On a ledger that forgets, a rise in fees may let a trunk's joint timeout hold back its own locks' single ones. |

## By id

| source | each id, and its files |
| --- | --- |
| wallet-1 | 1: [400](400-one-hash-in-two-locks.md); 2: [401](401-a-hold-signed-in-the-next-channel.md); 3: [402](402-a-repayment-that-outlived-its-channel.md); 4: [420](420-a-state-proves-no-changes.md); 5: [408](408-a-padded-claim-record.md); 6: [423](423-a-larger-letter-with-the-same-hash.md); 7: [430](430-stale-answers-to-a-restore.md); 8: [422](422-two-payments-with-one-id.md); 9: [410](410-a-lock-that-never-times-out.md); 10: [431](431-a-restore-with-a-slow-clock.md), [561](561-the-chain-orders-restores.md); 11: [413](413-dust-at-a-channels-key.md); 12: [414](414-an-earlier-relay-told-a-secret.md); 13: [415](415-a-second-visit.md) |
| wallet-2 | 1: [404](404-a-claim-that-cannot-win.md), [620](620-margins-asked-for-twice.md), [621](621-a-fade-at-the-shortest-window.md), [623](623-pending-though-declined.md); 2: [405](405-a-lock-of-1-after-a-restore.md); 3: [421](421-a-commitment-that-looks-revoked.md), [562](562-a-forfeit-proves-no-payment.md); 4: [420](420-a-state-proves-no-changes.md); 5: [423](423-a-larger-letter-with-the-same-hash.md); 6: [425](425-old-receipts-froze-money.md), [563](563-counted-twice-after-a-restore.md); 7: [424](424-received-twice-after-a-restore.md), [564](564-a-finished-payment-reopened.md); 8: [416](416-a-letter-that-never-expires.md), [625](625-a-claimed-letter-that-never-expires.md); 9: [432](432-a-funding-that-was-given-up.md); 10: [409](409-a-late-poll.md), [622](622-a-payee-kept-too-busy-to-close.md); 11: [412](412-a-retired-relay-that-is-gone.md) |
| relay-1 | 1: [471](471-a-seed-for-each-attempt.md), [611](611-older-channels-show-old-disks.md); 2: [472](472-debts-on-a-closed-trunk.md); 3: [455](455-holds-of-a-splice-that-beats-a-close.md); 4: [442](442-letters-that-cannot-be-paid.md); 5: [456](456-a-claims-deadline-after-a-reorg.md); 6: [461](461-coins-for-closes-with-a-deadline.md); 7: [462](462-buying-out-a-pin.md), [580](580-a-pin-beside-other-locks.md), [645](645-a-shared-pin.md); 8: [463](463-a-close-that-nobody-publishes.md), [582](582-strangers-that-come-back.md); 9: [584](584-made-up-letters-and-top-ups.md), [647](647-the-bound-on-top-ups-is-undone.md), [816](816-unused-top-ups-are-taken-back.md); 10: [477](477-thin-trunks.md), [743](743-thin-and-stalled-trunks.md); 11: [460](460-a-split-of-tiny-holds.md), [583](583-holds-whose-split-cannot-pay.md); 12: [444](444-stale-offers-and-buckets.md), [818](818-full-buckets-and-stale-offers.md); 13: [441](441-a-sentry-and-a-draft.md); 14: [440](440-no-locks-in-advance.md); 15: [742](742-letters-with-one-hash.md); suspicions: [745](745-three-suspicions-of-the-relay.md) |
| relay-2 | 1: [403](403-holds-that-cannot-pay-their-split.md); 2: [470](470-waiver-pays-the-offerer.md); 3: [457](457-a-preimage-beside-a-gift.md); 4: [461](461-coins-for-closes-with-a-deadline.md); 5: [471](471-a-seed-for-each-attempt.md), [611](611-older-channels-show-old-disks.md); 6: [478](478-locks-that-nobody-awaits.md), [740](740-a-new-kind-of-trunk.md); 7: [473](473-a-payee-that-moves-back.md); 8: [474](474-reports-to-an-abandoned-relay.md), [612](612-reports-and-older-wallets.md), [613](613-reports-for-a-payee-that-had-moved.md), [744](744-empty-witnesses.md); 9: [458](458-amends-beside-the-funding.md); 10: [459](459-a-late-splice-and-a-second-channel.md) |
| transactions | 1: [515](515-replacement-cycling.md), [590](590-padded-twins.md); 2: [515](515-replacement-cycling.md), [590](590-padded-twins.md), [741](741-a-success-in-the-mempool.md); 3: [406](406-a-payees-first-bid.md), [624](624-a-claim-whose-answer-was-lost.md), [626](626-a-flood-after-a-second-stage.md); 4: [406](406-a-payees-first-bid.md), [626](626-a-flood-after-a-second-stage.md); 5: [407](407-three-blocks-that-were-two.md) |
| towers | 1: [485](485-a-frame-that-stopped-a-tower.md); 2: [486](486-junk-ahead-of-breaches.md); 3: [487](487-questions-slowed-the-watch.md); 4: [488](488-small-pins.md); 5: [489](489-shams-kept-the-coins.md), [573](573-a-pinned-sham.md); 6: [490](490-four-pinned-locks.md); 7: [491](491-strangers-shut-the-direct-path.md); 8: [492](492-one-ticket-many-shelves.md); 9: [509](509-sentry-reads-the-log.md), [572](572-a-stale-sentry.md) |
| storage | 1: [504](504-compactions-fall-behind.md); 2: [493](493-a-salvage-with-no-room.md); 3: [494](494-a-refill-from-full-mates.md); 4: [511](511-slow-refill.md); 5: [502](502-failed-fsync.md), [571](571-vouched-on-a-full-disk.md); 6: [495](495-a-tower-whose-fsyncs-fail.md); 7: [503](503-lost-journal.md); 8: [505](505-killed-save.md); 9: [512](512-torn-block.md); 10: [506](506-unfinished-store.md); 11: [496](496-a-lack-of-room-was-never-forgotten.md); 12: [500](500-failed-save.md) |
| transport | 1: [497](497-a-tower-out-of-descriptors.md), [521](521-waiting-pipes.md); 2: [519](519-faucet-overflow.md), [593](593-the-faucet-runs-low.md); 3: [522](522-closed-pipes.md), [641](641-closed-pipes-test.md); 4: [526](526-server-seats.md); 5: [527](527-chain-port.md); 6: [523](523-unfinished-records.md); 7: [524](524-second-fade.md); 8: [525](525-moved-phone.md) |
| chain | 1: [515](515-replacement-cycling.md), [590](590-padded-twins.md); 2: [516](516-slow-request.md); 3: [533](533-a-group-moved-at-once.md); 4: [517](517-dust.md); 5: [518](518-misfits.md), [591](591-rivals-that-no-block-takes.md); 6: [528](528-padded-spend-of-many-outputs.md); 7: [520](520-padded-spend-on-a-slow-link.md); 8: [534](534-a-second-network-on-a-host.md); 9: [535](535-a-forgotten-host.md), [594](594-stopping-past-a-spare-host.md) |
| commands | 1: [671](671-a-payout-after-the-restore.md); 2: [670](670-patience-that-adds-up.md); 3: [670](670-patience-that-adds-up.md); 5: [543](543-pay-succeeded-for-nothing.md); 6: [530](530-an-amount-across-lines.md); 7: [443](443-a-payment-that-can-never-fit.md), [819](819-room-that-a-relay-cannot-make.md); 8: [674](674-a-close-given-twice.md); 9: [542](542-a-wallet-freed-in-a-sync.md); 10: [536](536-a-failed-step-was-taken.md); 11: [541](541-a-failed-rekey.md); 13: [540](540-an-heirs-invoice.md), [595](595-amounts-words-and-invoices-again.md); 15: [539](539-a-stopped-relay-was-a-problem.md); 16: [673](673-a-withdrawal-to-oneself.md); 17: [532](532-words-as-kept.md), [595](595-amounts-words-and-invoices-again.md); 18: [531](531-invisible-marks.md), [595](595-amounts-words-and-invoices-again.md); 19: [537](537-stop-left-a-removed-relay.md), [594](594-stopping-past-a-spare-host.md) |
| outages | 1: [442](442-letters-that-cannot-be-paid.md); 2: [795](795-old-outcomes-and-outboxes.md); 3: [780](780-a-leader-that-kept-leading.md); 4: [781](781-servers-that-are-far-apart.md) |
| dashboard | 1 to 5: [538](538-false-health.md); 2, and the smaller faults: [782](782-one-judgement-of-health.md) |
| K | K7: [797](797-copies-on-slow-links.md), [798](798-the-close-over-a-stall.md); K9: [798](798-the-close-over-a-stall.md); K25: [799](799-small-segments.md); K1: [440](440-no-locks-in-advance.md), [600](600-backlogs-on-slow-links.md), [601](601-a-restored-payee-past-the-cutoff.md); K2: [426](426-received-on-a-timer.md), [475](475-lost-locks-are-refunded-in-doubt.md), [610](610-token-for-a-retired-relay.md); K3: [815](815-the-loss-meter.md); K4: [427](427-a-hold-that-a-close-saves.md); K5: [428](428-expiries-in-a-stall.md); K10: [817](817-a-relays-quota-and-strangers.md); K13: [819](819-room-that-a-relay-cannot-make.md); K14: [818](818-full-buckets-and-stale-offers.md); K18: [566](566-received-before-it-was-buried.md), [661](661-a-buried-claim-and-a-long-sleep.md); K19: [429](429-a-withdrawal-and-unchecked-coins.md), [565](565-cancelled-and-then-paid.md), [662](662-a-withdrawal-and-a-stuck-funding.md); K20: [476](476-no-service-without-a-witness.md), [508](508-two-emptied-replicas.md); K21: [459](459-a-late-splice-and-a-second-channel.md), [464](464-a-void-channels-deliveries.md), [581](581-amends-and-a-funding-kept-back.md); K22: [630](630-a-relay-that-cannot-be-removed.md); K24: [532](532-words-as-kept.md); K26: [506](506-unfinished-store.md) |
| P | P3: [672](672-paid-while-a-close-runs-out.md); P22: [672](672-paid-while-a-close-runs-out.md); P24: [507](507-damaged-table-ends.md) |
| others | direct copies share the link: [796](796-direct-copies-share-the-link.md); a clock that stopped: [411](411-a-clock-that-stopped.md); flaky disk tests: [498](498-flaky-disk-tests.md); low tags hid the others: [499](499-low-tags-hid-the-others.md); needless elections in tests: [501](501-needless-elections-in-tests.md); sound from an ended run: [510](510-sound-from-an-ended-run.md); what the fixes cost: [544](544-what-the-fixes-cost.md); the last runs of 0.5.0: [545](545-last-runs-of-0.5.0.md); the promise check on 0.5.0: [553](553-the-promise-check-on-0.5.0.md); promise check: [550](550-promise-check.md); promise check runs: [551](551-promise-check-runs.md); a list written over: [570](570-a-list-written-over.md); a pin that is never paid for: [592](592-a-pin-that-is-never-paid-for.md); a first opening on a coin that is gone: [631](631-a-first-opening-on-a-coin-that-is-gone.md); a withdrawal over a reorg of one block: [632](632-a-withdrawal-over-a-reorg-of-one-block.md); checks that judged the wrong handset: [633](633-checks-that-judged-the-wrong-handset.md); sweeps after the fixes: [634](634-sweeps-after-the-fixes.md); a visit in mid claim: [635](635-a-visit-in-mid-claim.md); refused offers compete: [640](640-refused-offers-compete.md); feigned flood: [642](642-feigned-flood.md); a flood that no quote counts: [644](644-a-flood-that-no-quote-counts.md); tests for the open bugs: [650](650-tests-for-the-open-bugs.md); a backlog that stalled: [680](680-a-backlog-that-stalled.md); direct copies jam a narrow link: [681](681-direct-copies-jam-a-narrow-link.md) |
| the wallet, in 0.6.0 | commands 14: [830](830-an-heir-of-another-network.md); K28: [831](831-received-after-a-hand-back.md); K26: [832](832-a-damaged-index.md); a renamed wallet: [833](833-a-renamed-wallet.md); commands 8: [834](834-a-close-that-may-be-a-repeat.md); commands 4: [835](835-left-at-a-relay-that-has-ended.md); commands 2 and 3: [836](836-a-relay-that-gives-no-channel.md); K17: [837](837-restores-that-looked-finished.md), [841](841-a-payout-many-keys-away.md); P16: [838](838-a-close-listed-as-a-gain.md); commands 12 and K24: [839](839-reading-and-panics.md); wallet-1 11: [840](840-dust-in-a-penalty.md) |
| the wallet's review | what held: [842](842-review-of-the-wallets-fixes.md); a splice that had lost: [843](843-a-splice-that-had-lost.md); a slow clock: [844](844-moves-by-a-slow-clock.md); wallet-2 6: [845](845-syncs-that-waited-for-a-relay.md); an endless backup: [846](846-an-endless-backup.md); K19: [847](847-a-withdrawal-in-doubt.md); K5: [848](848-a-height-that-was-held-up.md); outages 4: [849](849-a-restored-payers-close.md); commands 4: [895](895-a-move-that-was-called-off.md); their review: [896](896-second-review-of-the-wallet.md); a lost splice that won: [897](897-a-lost-splice-that-won.md); a withdrawal paid twice: [898](898-a-withdrawal-paid-twice.md) |
| phones and peers that sign | the runs and their proof: [860](860-phones-and-peers-that-sign.md); a restore and a dead relay: [861](861-a-restore-and-a-dead-relay.md) |
| the relay that signs | its runs and its proof: [760](760-a-relay-that-signs.md); received twice: [761](761-received-twice-after-a-short-reorg.md); what a lost phone had shown: [762](762-what-the-lost-phone-had-shown.md); a kept child: [763](763-a-child-that-a-miner-kept.md); a refund listed again: [764](764-a-refund-listed-with-another-channel.md); swapped amounts: [765](765-letters-that-swap-their-amounts.md); a waiting letter: [766](766-a-letter-that-waited-for-another.md); a swept state: [990](990-a-swept-state-that-looked-stolen.md); a second restore: [991](991-a-second-restore-found-nothing.md); an older channel in a flood: [992](992-an-older-channel-in-a-later-flood.md); a denied claim: [993](993-a-denied-claim-that-lapsed.md) |
| disks, in 0.6.0 | storage's suspicions: [880](880-a-gate-for-lists-of-tables.md), [881](881-reads-on-a-hung-disk.md); storage 2 and 6: [882](882-reading-without-fjall.md); transport 1: [883](883-saves-without-descriptors.md); K25: [884](884-a-rewrite-gives-way.md); K20: [885](885-a-failover-after-two-lost-disks.md); a start on a hung disk: [887](887-a-start-on-a-hung-disk.md); transport's suspicions: [886](886-the-transports-suspicions.md) |
| the servers' review | storage: [888](888-review-of-the-storage-fixes.md); salvage: [889](889-a-salvage-that-ended-too-soon.md); a changed list: [890](890-a-changed-list-taken-back.md); a first start: [891](891-a-keyspace-that-came-back.md); towers' health: [892](892-a-tower-that-hangs-or-salvages.md); the refill in CI: [893](893-a-refill-with-no-clock.md); hand-overs and health: [783](783-what-hand-overs-and-health-still-miss.md); the checkers: [853](853-the-checker-failed-sound-runs.md), [854](854-two-faults-of-the-simulator.md), [784](784-review-of-the-checkers-excuses.md) |
| penalties and the chain, in 0.6.0 | a missed block: [720](720-a-missed-block-raises-the-bid.md); coins for shams: [721](721-shams-held-every-coin.md); signed whole: [722](722-penalties-signed-whole.md); padding: [723](723-padding-took-a-towers-memory.md); undone claims: [724](724-others-pushed-an-undone-claim-out.md); their review: [725](725-review-of-penalties-and-the-quote.md); frozen cuts: [726](726-cuts-froze-the-purse.md); starved rounds: [727](727-shams-took-every-round.md); a false miss: [728](728-a-success-counted-as-a-miss.md); the quote and packages again: [729](729-what-the-quote-and-packages-missed.md); a second review: [730](730-second-review-of-the-towers.md); the last block's price: [850](850-a-quote-that-sees-the-last-block.md); a package's families: [851](851-a-stranger-paid-for-a-replacement.md); the chain's first start: [852](852-the-chains-first-start.md) |
| trunks and drains, reviewed | the review: [750](750-review-of-trunks-and-drains.md); timeouts behind their neighbours: [746](746-timeouts-behind-their-neighbours.md); a late answer: [747](747-a-late-answer-to-an-opening.md); take-backs: [748](748-take-backs-and-honest-phones.md); stalled payees: [749](749-bounds-that-stalled-payees.md) |
| claims signed whole | transactions 1, 2, 6 and K3: [700](700-claims-signed-whole.md); transactions 3: [701](701-a-dear-second-stage.md); a lost answer: [702](702-a-child-for-a-claim-that-may-be-out.md); older channels: [703](703-older-channels-are-spliced.md); a false rest: [704](704-a-false-rest-of-a-budget.md); an older tower: [705](705-an-older-tower-vouched.md); level claims: [706](706-a-level-claim-was-raised-late.md); a small lock's child: [707](707-a-small-locks-child.md); a record written anew: [708](708-a-claim-record-written-anew.md); an unmetered burn: [709](709-a-burn-that-no-meter-counted.md); places: [710](710-places-for-children.md); their review: [711](711-review-of-claims-signed-whole.md) |
| claims, trunks and drains, reviewed again | a take-back that renewed a stranger: [712](712-a-take-back-renewed-a-stranger.md); a void splice: [714](714-a-void-splice-cost-a-phone-its-place.md); the largest stall: [715](715-a-mass-stall-that-closed-twice.md); the review: [713](713-second-review-of-claims-and-trunks.md) |
| poor links, reviewed | the review: [800](800-review-of-the-work-on-poor-links.md); a late wait: [801](801-a-wait-that-began-late.md); time to spare: [802](802-time-to-spare-counted-twice.md); claiming alone: [803](803-a-slow-payee-cannot-claim-alone.md); cancelling: [804](804-cancelling-on-a-slow-link.md); a hasty batch: [805](805-a-batch-that-left-too-soon.md); short wakes: [806](806-short-wakes-on-the-narrowest-link.md); relay-1 4: [807](807-a-turn-for-each-relay.md); slow seeds: [808](808-slow-seeds-at-full-strictness.md) |
| the last change of formats | K8: [920](920-a-colluding-tower-again.md); chain 7: [921](921-a-phone-reads-no-padding.md); transport 2: [922](922-a-key-for-the-faucet.md); K18: [923](923-late-amends.md); what no format ends: [924](924-limits-that-no-format-ends.md) |
| a payee that stays awake | its link: [940](940-a-reveal-counts-the-link.md); the test of 407: [941](941-a-test-that-always-declined.md); the review: [942](942-review-of-a-reveal-counts-the-link.md); early pongs: [943](943-early-pongs.md); a long dial: [944](944-one-long-dial.md) |
| reveals, in 0.6.1 | early pongs and a long dial: [1000](1000-a-round-trip-that-towers-prove.md); a stale height: [1001](1001-a-height-from-a-spent-answer.md); a denied claim: [1002](1002-a-denied-claim-is-not-made-again.md); a kept child: [1003](1003-a-child-only-for-a-claim-that-is-out.md); what stays open: [1004](1004-what-refusing-earlier-does-not-close.md) |
| slow payees, in 0.6.1 | timing the link: [1200](1200-timing-a-link-cost-payments.md); a cancellation: [1201](1201-a-cancellation-that-was-not-guessed.md), and a 0.6.0 wallet's: [1335](1335-an-old-wallets-cancellation.md); an owed record: [1202](1202-an-owed-record-at-a-slow-wake.md); top-ups: [1203](1203-two-faults-of-top-ups.md); the slow seeds: [1204](1204-slow-seeds-by-cause.md) |
| what the fixes of 0.6.0 cost | [855](855-what-the-new-formats-cost.md) |
| what the fixes of 0.6.1 cost | [1250](1250-what-the-fixes-of-0.6.1-cost.md) |
| a refusal taken for damage | [856](856-a-refusal-taken-for-damage.md) |
| a test that met a change-over | [858](858-a-test-that-met-a-change-over.md) |
| sweeps before 0.6.0 | [857](857-sweeps-before-the-release.md) |
| changed tests, reviewed | [960](960-review-of-the-changed-tests.md) |
| the review of the last fixes | a part hid the whole: [950](950-a-part-hid-the-whole.md); a part's padding was kept: [951](951-a-part-was-kept-with-its-padding.md); what held: [952](952-review-of-the-last-fixes.md) |
| the promise check, in 0.6.0 | its runs: [905](905-promise-check-runs.md); its new parts: [906](906-new-parts-of-the-promise-check.md); a leave listed thrice: [907](907-a-leave-listed-thrice.md); a leaver that came back only once: [981](981-a-leaver-came-back-only-once.md); a lock's dear rung: [975](975-a-locks-penalty-on-the-dear-rung.md) |
| K30, in 0.6.0 | a restored payee after its own breach: [980](980-a-restored-payee-after-its-own-breach.md) |
| the last unreviewed fixes | what held: [982](982-review-of-the-last-unreviewed-fixes.md); a lost event: [983](983-a-reveal-whose-event-was-lost.md); tests for open bugs: [984](984-tests-for-eight-open-bugs.md) |
| the wallet's wrong answers, in 0.6.1 | a report in two writes: [1020](1020-a-report-in-two-writes.md); a close counted twice: [1021](1021-a-close-counted-beside-its-next-channel.md); a late child's fee: [1022](1022-a-late-childs-fee.md); queued past its expiry: [1023](1023-queued-past-its-expiry.md); receipts on a slow link: [1024](1024-receipts-on-a-slow-link.md); what stays: [1025](1025-wrong-answers-that-stay.md); what a close owes: [1026](1026-what-a-close-still-owes.md); a scan ahead of a close: [1027](1027-a-scan-ahead-of-a-close.md); a report and a power cut: [1028](1028-a-report-and-a-power-cut.md) |
| frozen channels | a void coin: [1140](1140-a-splice-with-a-void-coin.md); waits that began anew: [1141](1141-waits-that-began-anew.md); a lost word: [1142](1142-a-lost-word-of-a-saved-payment.md) |
| the servers' known bugs | storage 9: [1040](1040-a-receipt-for-each-block.md); K27's bounds: [1041](1041-room-at-the-largest-sources-cost.md); silent servers: [1042](1042-linked-but-silent.md); a group's lost records: [1043](1043-a-group-that-lost-its-disks.md); what stays at the chain: [1044](1044-three-limits-of-the-chain.md); storage 1 at full size: [1045](1045-a-tower-past-100-million.md) |
| cheats against relays and towers | towers 5: [1080](1080-pieces-that-a-flood-outgrew.md); a new leader: [1081](1081-a-joint-timeout-and-a-new-leader.md); false alarms: [1082](1082-two-false-alarms.md); a ledger that forgets: [1083](1083-the-seeds-that-fail-where-the-ledger-forgets.md); three limits: [1084](1084-three-limits-that-policy-does-not-end.md) |
| review of the fixes against cheats | what held: [1180](1180-review-of-reveals-and-cheats.md); a letter before its denial: [1181](1181-a-letter-before-its-denial.md); padding: [1182](1182-a-payee-pays-for-padding.md); lone timeouts: [1183](1183-lone-timeouts-overfill.md) |
| the testers' first finds | a slow link to the chain: [1100](1100-a-slow-link-stopped-the-watch.md); an old leave: [1101](1101-a-takeover-revived-an-old-leave.md); a deposit that left: [1102](1102-a-deposit-after-a-cut-leave.md); an unread close: [1103](1103-a-leave-that-never-read-its-close.md); a silent relay: [1104](1104-a-leave-with-a-silent-relay.md); a repeated close: [1105](1105-a-refused-order-and-a-repeated-close.md); an empty mate: [1106](1106-a-move-beside-an-empty-mate.md); an old list of nodes: [1107](1107-an-old-list-of-nodes.md); a refused leave: [1108](1108-a-leave-after-a-failed-write.md); going back: [1109](1109-going-back-to-0.5.0.md); a first wallet's folders: [1110](1110-a-first-wallets-folders.md) |
| sick leaders | a slow link to the chain: [1160](1160-a-leader-with-a-slow-link-to-the-chain.md); a slow disk: [1161](1161-a-leader-with-a-slow-disk.md); an unread log and a hang: [1162](1162-an-unread-log-and-a-hung-leader.md); four leads: [1163](1163-four-leads-on-servers.md); an heir that lacks a link: [1290](1290-an-heir-that-lacked-a-link.md); an heir with a slow disk: [1291](1291-an-heir-with-a-slow-disk.md); a failed node's last line: [1292](1292-a-failed-nodes-last-line.md); a slow heir before a sound one: [1400](1400-a-slow-heir-kept-out-a-sound-one.md); a split vote: [1620](1620-a-second-heir-split-the-vote.md); what four fixes left: [1401](1401-what-four-fixes-left.md) |
| stranded phones | replaced relays: [1120](1120-a-sleeper-whose-relays-were-replaced.md); an abandoned one: [1121](1121-two-waits-at-an-abandoned-relay.md); a slow dial: [1330](1330-a-slow-dial-taken-for-silence.md) |
| restores and retired relays | one that is down: [1310](1310-a-restore-with-a-retired-relay-down.md); held payments: [1311](1311-held-payments-at-a-removed-relay.md); a useless wait: [1312](1312-a-wait-for-a-move-that-never-came.md) |
| the servers' fixes, tested | a false receipt: [1230](1230-a-key-that-passed-for-a-receipt.md); a write's number: [1231](1231-a-flipped-sequence-number.md); a group's loss and a new leader: [1232](1232-an-orphans-seal.md); the operator's tools: [1233](1233-four-gaps-in-the-operators-tools.md) |
| the operator's tools, tested | dropped settings, a quota and a disk's owner: [1300](1300-settings-that-were-dropped.md); an added tower and a halted relay: [1301](1301-an-added-tower-and-a-halted-relay.md); what those left: [1340](1340-what-the-last-fixes-of-deploy-left.md) |
| the fixes of needless closes, tested | a margin counted twice: [1260](1260-a-margin-counted-twice.md); a starved hello: [1261](1261-a-hello-that-lost-its-age.md); two weakened checks: [1262](1262-two-weakened-checks.md) |
| needless closes | K6: [1060](1060-closes-in-an-overload.md); top-ups and unused channels: [1061](1061-a-lapsed-top-up-and-unused-channels.md); outages 4, in the lab: [1062](1062-two-faults-of-the-lab.md) |
| the promise check, in 0.6.1 | its new parts and rules: [1220](1220-exact-kills-and-more-parts.md); its runs: [1221](1221-promise-check-runs.md) |
| a headline and an upgrade, before 0.6.1 | [1111](1111-a-headline-and-an-upgrade.md) |
| a test that counted other tests' panics | [1112](1112-a-test-that-counted-others-panics.md) |
| sweeps before 0.6.1 | [1113](1113-sweeps-before-0.6.1.md) |
| the checkers' rules, in 0.6.2 | [1460](1460-review-of-the-checkers-rules.md) |
| tests for the known issues that had none | [1280](1280-tests-for-rows-that-had-none.md), [1461](1461-more-tests-for-rows-that-had-none.md), [1652](1652-tests-for-a-far-chain.md) |
| slow links between servers | a page of blocks: [1520](1520-a-page-on-a-narrow-link.md); a far chain: [1521](1521-a-far-chain-was-dialled-for-every-read.md); a snapshot: [1522](1522-a-snapshot-drowned-in-repeats.md); late towers: [1523](1523-towers-that-answer-too-late.md); a slow link that was kept: [1660](1660-a-slow-link-was-kept.md); reads behind a dial: [1661](1661-reads-of-the-tip-queued-behind-a-dial.md); a far leader that stays: [1695](1695-a-far-leader-that-does-not-hand-over.md) |
| an audit of the manual | [1480](1480-an-audit-of-the-manual.md) |
| sweeps of 0.6.1 | the check of R4: [1420](1420-a-reveal-judged-by-a-later-state.md); a late refund: [1421](1421-a-backlog-that-ends-with-a-block.md); the runs: [1422](1422-sweeps-of-0.6.1.md) |
| three seeds of the relay that signs | [1320](1320-a-bid-that-outlived-its-flood.md) |
| the testers' leads on the wallet | a new network's files: [1440](1440-a-new-networks-files.md); a called-off leave: [1441](1441-a-called-off-leave-took-later-coins.md); a deposit beside a withdrawal: [1442](1442-a-deposit-beside-a-withdrawal.md); a bad directory: [1443](1443-a-takeover-with-a-bad-directory.md); two wipes: [1444](1444-two-wipes-at-once.md); the rest: [1445](1445-leads-on-the-wallet.md) |
| copies, backups and apps | an old file under a later log: [1500](1500-an-old-file-under-a-later-log.md); a deposit after a leave: [1501](1501-a-deposit-in-an-app-after-a-cut-leave.md); a refused close: [1502](1502-a-refused-close-took-the-wallet-over.md); a removed log: [1503](1503-a-reader-removed-an-open-wallets-log.md); a lost report: [1504](1504-a-report-that-no-backup-has.md); dates: [1505](1505-dates-after-a-sleep.md) |
| a last resort and an invoice | a repeated close: [1560](1560-a-last-resort-given-twice.md); in mid-move: [1561](1561-an-invoice-in-mid-move.md) |
| a tester's deep reorgs, on 0.6.1 | a stale letter: [1580](1580-a-letter-that-outlived-its-payment.md); the faucet's grants: [1581](1581-a-grant-that-was-anothers-rival.md); a refund that waits: [1582](1582-a-refund-that-waits-for-its-hold.md); a penalty twice: [1583](1583-a-penalty-that-is-listed-twice.md) |
| the wallet's last fixes, tested | a restore with no coins: [1600](1600-a-restore-after-a-called-off-leave.md); a leave in mid-move: [1601](1601-a-wallet-that-left-in-mid-move.md), [1603](1603-a-leave-that-kept-its-new-channel.md); a last resort: [1602](1602-the-repeat-of-a-last-resort.md); a guessed relay: [1604](1604-an-invoice-of-a-guessed-relay.md); a key and a first `up`: [1605](1605-a-signing-key-and-a-cut-first-up.md) |
| a tester of the operator's tools, on 0.6.1 | a halted relay: [1540](1540-a-halted-relay-had-nothing-left.md); an unreached tower: [1541](1541-an-unreached-tower-counted-as-slack.md); `apply`: [1542](1542-apply-was-done-too-soon.md); an early `remove`: [1543](1543-an-abandoned-relay-is-removed-too-soon.md) |
| the fixes of the operator's guards, tested | a full group: [1650](1650-a-full-group-kept-the-directory-back.md); two gaps: [1651](1651-two-gaps-in-the-towers-guard.md) |
| the last runs of 0.6.1, and its cost against 0.4.0 | [1570](1570-last-runs-of-0.6.1.md) |
| a test that met another file's log | [1571](1571-a-log-that-a-child-kept.md) |
| the relay's last fixes, tested | a withdrawn letter and old disks: [1690](1690-a-withdrawn-letter-and-old-disks.md) |
| a test whose wait ended before the answer | [1691](1691-a-wait-that-ended-before-the-answer.md) |
| the power-cut rig's long runs, before 0.6.2 | [1680](1680-long-power-cut-runs.md) |
| the simulator's seed 100032377 | a handover forgets a visit: [1701](1701-a-handover-forgets-a-visit.md) |
| three plain seeds, before 0.6.2 | withdrawals that a restored copy cancels: [1700](1700-withdrawals-of-a-restored-copy.md) |
| two failures of CI on a busy machine | a long last visit: [1640](1640-a-long-last-visit.md); a close taken for a trunk's: [1641](1641-a-phones-close-taken-for-a-trunks.md) |
| the runs before 0.6.2: promises, seeds, cost and CI | [1572](1572-runs-before-0.6.2.md) |
| reviews | review of the promise check: [552](552-review-of-the-promise-check.md); review of restores: [560](560-review-of-restores.md); review of towers and storage: [574](574-review-of-towers-and-storage.md); review of closes: [585](585-review-of-closes.md); review of the chain and commands: [596](596-review-of-the-chain-and-commands.md); review of releases and letters: [602](602-review-of-releases-and-letters.md); review of the trunk fixes: [614](614-review-of-the-trunk-fixes.md); an independent review of claims: [627](627-an-independent-review-of-claims.md); review of refused offers: [643](643-review-of-refused-offers.md); review of top ups and amends: [646](646-review-of-top-ups-and-amends.md); a second independent review: [660](660-a-second-independent-review.md); review of leaving and dead relays: [675](675-review-of-leaving-and-dead-relays.md) |
