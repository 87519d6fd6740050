# Handlers by subject

The relay and the wallet had 99 handlers in two flat lists, nearly all named by a bare gerund. Five of them were steps of one
restore, and the verdict was issued in a file called `releasing`. Each now lies under its subject, and its name says what it does to what.

The plan had seven subjects. The wallet has no funds of its own to plan, so it has `diary` in place of `funds`.

The verdict has a file of its own, but shares the release's handler. A claim on a payment that is still held passes the release's
checks, and the release then ends in a verdict, so two handlers would call each other, which `borrows` forbids.

The test that keeps handlers out of their callees' fields looked for calls that end in `ing()`. It now takes the names from the table.

Entries before this one use the old names:

| crate | old | new |
| --- | --- | --- |
| relay | `admitting` | `pay/admit_offer` |
| relay | `paying` | `pay/decide_payment` |
| relay | `answering` | `pay/answer_payer` |
| relay | `releasing` | `pay/take_release` |
| relay | `assigning` | `pay/assign_notes` |
| relay | `backing` | `pay/back_notes` |
| relay | `covering` | `pay/keep_cover` |
| relay | `mailing` | `collect/keep_mailbox` |
| relay | `claiming` | `collect/claim_letters` |
| relay | `carrying` | `collect/carry_to_towers` |
| relay | `revealing` | `collect/take_reveal` |
| relay | `watching` | `collect/watch_claims` |
| relay | `waking` | `collect/wake_payee` |
| relay | `moving` | `collect/forward_moved` |
| relay | `updating` | `channel/update_channel` |
| relay | `trunking` | `channel/update_trunk` |
| relay | `wishing` | `channel/wish_on_trunk` |
| relay | `signing` | `channel/sign_in_parallel` |
| relay | `opening` | `channel/open_channel` |
| relay | `inviting` | `channel/invite_splice` |
| relay | `switching` | `channel/switch_channel` |
| relay | `enrolling` | `channel/enrol_channel` |
| relay | `phasing` | `channel/enter_phase` |
| relay | `deleting` | `channel/forget_channel` |
| relay | `funding` | `chain/follow_funding` |
| relay | `closing` | `chain/close_channel` |
| relay | `resolving` | `chain/resolve_close` |
| relay | `bidding` | `chain/bid_for_close` |
| relay | `undoing` | `chain/undo_reorg` |
| relay | `amending` | `chain/make_amends` |
| relay | `booking` | `funds/keep_books` |
| relay | `clearing` | `funds/clear_payments` |
| relay | `lending` | `funds/count_losses` |
| relay | `planning` | `funds/follow_plan` |
| relay | `staking` | `funds/stake_coins` |
| relay | `tending` | `funds/tend_funds` |
| relay | `withdrawing` | `funds/withdraw_funds` |
| relay | `calling` | `links/admit_hello` |
| relay | `greeting` | `links/greet_phone` |
| relay | `linking` | `links/link_peer` |
| relay | `parting` | `links/end_session` |
| relay | `refusing` | `links/refuse_phone` |
| relay | `restoring` | `restore/send_backup` |
| relay | `abandoning` | `restore/settle_abandoned` |
| relay | `halting` | `restore/halt_if_old` |
| relay | `witnessing` | `restore/check_witnesses` |
| wallet | `ordering` | `pay/take_order` |
| wallet | `offering` | `pay/offer_payment` |
| wallet | `cancelling` | `pay/cancel_payment` |
| wallet | `paying` | `pay/end_payment` |
| wallet | `ticketing` | `pay/get_ticket` |
| wallet | `purse` | `pay/purse` |
| wallet | `acknowledging` | `pay/acknowledge_end` |
| wallet | `inquiring` | `pay/ask_outcomes` |
| wallet | `visiting` | `pay/visit_old_relays` |
| wallet | `claiming` | `collect/claim_letters` |
| wallet | `consulting` | `collect/consult_towers` |
| wallet | `attesting` | `collect/count_attestations` |
| wallet | `receiving` | `collect/end_claim` |
| wallet | `declining` | `collect/decline_repeat` |
| wallet | `accepting` | `collect/accept_proof` |
| wallet | `selling` | `collect/sell_once` |
| wallet | `repaying` | `collect/repay_debt` |
| wallet | `unlocking` | `collect/claim_after_close` |
| wallet | `guarding` | `collect/guard_claim` |
| wallet | `updating` | `channel/update_channel` |
| wallet | `presigning` | `channel/presign_update` |
| wallet | `opening` | `channel/open_channel` |
| wallet | `choosing` | `channel/choose_relay` |
| wallet | `closing` | `channel/close_channel` |
| wallet | `vouching` | `channel/vouch_for_state` |
| wallet | `funding` | `channel/move_funds` |
| wallet | `asking` | `chain/ask_chain` |
| wallet | `watching` | `chain/watch_chain` |
| wallet | `following` | `chain/follow_close` |
| wallet | `judging` | `chain/judge_close` |
| wallet | `rechecking` | `chain/recheck_blocks` |
| wallet | `scanning` | `chain/scan_coins` |
| wallet | `spending` | `chain/spend_coins` |
| wallet | `suspecting` | `chain/suspect_close` |
| wallet | `dialling` | `links/dial_relay` |
| wallet | `redialling` | `links/flush_link` |
| wallet | `greeting` | `links/take_welcome` |
| wallet | `locating` | `links/find_directory` |
| wallet | `learning` | `links/take_directory` |
| wallet | `refreshing` | `links/refresh_directory` |
| wallet | `announcing` | `links/announce_move` |
| wallet | `waking` | `links/leave_wake_token` |
| wallet | `abandoning` | `links/leave_old_disks` |
| wallet | `noting` | `diary/note_changes` |
| wallet | `writing` | `diary/write_pages` |
| wallet | `reading` | `diary/read_pages` |
| wallet | `recovering` | `restore/recover_channel` |
| wallet | `fetching` | `restore/fetch_backups` |
| wallet | `restoring` | `restore/take_backup` |
| wallet | `recalling` | `restore/take_diary` |
| wallet | `doubting` | `restore/doubt_payments` |
| wallet | `yielding` | `restore/yield_to_successor` |
| wallet | `bequeathing` | `restore/hand_over_wallet` |
| wallet | `overruling` | `restore/overrule_checks` |
