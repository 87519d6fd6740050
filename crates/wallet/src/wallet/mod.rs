//! The root. It routes each input, and fixes the order of a turn.

mod checks;
mod contacts;
mod directories;
mod doubts;
mod frames;
mod haste;
mod orders;
mod pass;
mod progress;
mod purse;
mod questions;
mod stall;
mod status;
mod storing;
mod support;

use tallyfern_wire::PaymentHash;

use crate::io::{Input, Turn};
use crate::parts::Parts;

/// One phone's logic, with no clock, socket or disk. The crate's page shows how to drive it.
pub struct Wallet {
    pub(crate) parts: Parts,
}

impl Wallet {
    /// `now_ms` counts from the Unix epoch. Call `poll` after one input or several.
    pub fn handle(&mut self, now_ms: u64, input: Input) {
        self.parts.context.set_time(now_ms);
        self.take_chains_directory(&input);
        match input {
            Input::Online if self.parts.context.is_online() => {}
            Input::Online => self.start_coverage(),
            Input::Offline => self.parts.end_coverage(),
            _ if !self.parts.context.is_online() => {}
            Input::Chain(_) if self.parts.ownership.is_inert() => {
                self.parts.watch_chain().on_chain_answer(None)
            }
            _ if self.parts.ownership.is_inert() => {}
            Input::Frame { link, bytes } if self.parts.link.is_relay_link(link) => {
                self.on_relay_frame(&bytes)
            }
            Input::Frame { link, bytes } if self.parts.backup_fetch.has_link(link) => {
                self.parts.fetch_backups().on_backup_frame(link, &bytes)
            }
            Input::Frame { link, bytes } if self.parts.directory_lookup.has_link(link) => {
                self.parts.find_directory().on_source_frame(link, &bytes)
            }
            Input::Frame { link, bytes } if self.parts.closed_claims.has_link(link) => {
                self.parts.guard_claim().on_closed_claim_frame(link, &bytes)
            }
            Input::Frame { link, bytes } if self.parts.diary_calls.has_link(link) => {
                self.on_diary_frame(link, &bytes)
            }
            Input::Frame { link, bytes } => {
                self.parts.count_attestations().on_tower_frame(link, &bytes)
            }
            Input::Closed { link } if self.parts.link.is_relay_link(link) => {
                self.parts.flush_link().lose_link()
            }
            Input::Closed { link } if self.parts.backup_fetch.has_link(link) => {
                self.parts.fetch_backups().fail_call(link)
            }
            Input::Closed { link } if self.parts.directory_lookup.has_link(link) => {
                self.parts.directory_lookup.on_source_closed(link)
            }
            Input::Closed { link } if self.parts.closed_claims.has_link(link) => {
                self.parts.closed_claims.on_closed(link)
            }
            Input::Closed { link } if self.parts.diary_calls.has_link(link) => {
                self.parts.diary_calls.on_closed(link, &self.parts.directory, now_ms)
            }
            Input::Closed { link } => self.parts.count_attestations().on_tower_closed(link),
            Input::Chain(answer) => self.parts.watch_chain().on_chain_answer(answer),
        }
    }

    /// Does all that is due. Call it after `handle`, `open`, `pay` and `close`, and at `wake_at_ms`.
    /// The wallet keeps no finished payment, so `is_received` tells whether a stored one has that
    /// `Payment::repeat_key`. If it fails, drop the wallet.
    pub fn poll<E>(
        &mut self,
        now_ms: u64,
        mut is_received: impl FnMut(&PaymentHash) -> Result<bool, E>,
    ) -> Result<Turn, E> {
        // A driver that keeps no history has nothing to join.
        self.join_history(|_| Vec::new());
        self.parts.accept_proof().follow_recalled_tickets(&mut is_received)?;
        self.parts.decline_repeat().decline_repeats(is_received)?;
        Ok(self.take_turn(now_ms))
    }

    pub(crate) fn take_turn(&mut self, now_ms: u64) -> Turn {
        self.parts.context.set_time(now_ms);
        self.parts.recovery.date_restore(self.parts.context.clocks());
        self.parts.incoming.interrupt_unlocked(&mut self.parts.effects);
        self.parts.cancel_payment().expire_outbox();
        if self.parts.context.is_online() && !self.parts.ownership.is_inert() {
            self.parts.move_funds().finish_splice();
            // A wallet that hands over in this turn does not advance, and its heir inherits the debt.
            if self.parts.ownership.named_heir().is_some() {
                self.parts.visit_old_relays().owe_visits();
            }
        }
        self.parts.hand_over_wallet().finish_handover();
        if self.parts.context.is_online() && !self.parts.ownership.is_inert() {
            self.advance();
        }
        if self.parts.ownership.is_inert() {
            self.parts.flush_link().fall_silent();
        }
        self.parts.accept_proof().follow_accepted();
        self.parts.purse().tidy_notes();
        let is_unsaved = self.parts.is_unsaved();
        self.parts.note_changes().note_in_diary(is_unsaved);
        let mut turn = self.parts.effects.take_turn();
        if self.parts.ownership.is_disowned {
            return turn;
        }
        self.parts.recover_channel().note_shown_payments();
        self.parts.recover_channel().judge_ended_notes();
        self.parts.outgoing.take_writes(&mut turn.payments);
        self.parts.incoming.take_writes(&mut turn.payments);
        self.parts.diary.end_in_diary(&turn.payments);
        self.store_account(&mut turn);
        turn
    }

    /// The steps of a turn. Each sees what those before it have changed.
    fn advance(&mut self) {
        // 1. Take in what has arrived, and let a restore go on. Its end decides the relay.
        self.parts.claim_after_close().take_locked_letters();
        self.parts.read_pages().read_diary();
        self.parts.recover_channel().advance_recovery();

        // 2. Choose the relay, and keep a link to it.
        self.advance_directory_check();
        self.parts.choose_relay().choose_relay();
        self.parts.dial_relay().keep_link();
        self.parts.find_directory().look_up_directory();

        // 3. Begin any close that is due, so that nothing below signs in that channel.
        self.parts.leave_old_disks().leave_abandoned_relays();
        self.parts.close_channel().close_if_due();
        self.parts.read_pages().ask_for_later_pages();

        // 4. Answer claim locks and drafts. The towers come next, as both leave records owed to them.
        self.parts.claim_letters().decide_claims();
        self.parts.vouch_for_state().leave_claim_receipts();
        self.parts.vouch_for_state().vouch_for_ended_claims();
        self.retry_verdicts();
        self.parts.repay_debt().repay_debts();
        self.parts.end_claim().time_verdicts();
        self.parts.update_channel().answer_draft();
        self.parts.consult_towers().consult_towers();

        // 5. Ask for the next update. The guess comes last, as it covers the offers.
        self.parts.claim_letters().release_letters();
        self.parts.offer_payment().remember_height();
        self.parts.end_payment().drop_lapsed_offers();
        self.parts.renew_order().renew_lapsed_orders();
        self.parts.purse().fill_purses();
        self.parts.purse().ask_about_notes();
        self.parts.offer_payment().offer_payments();
        self.parts.presign_update().presign();

        // 6. Ask the relay for anything else.
        self.parts.refresh_directory().ask_for_directory();
        self.parts.open_channel().apply_for_channel();
        self.parts.announce_move().announce_move();
        self.parts.leave_wake_token().leave_wake_token();
        self.parts.get_ticket().ask_for_promises();
        self.parts.move_funds().weigh_parting();
        self.parts.purse().ask_for_float();
        self.parts.move_funds().ask_to_leave();
        self.parts.ask_outcomes().ask_for_news();

        // 7. End the payments that will get no more news, and plan the calls to other relays.
        self.parts.read_pages().end_untold_payments();
        self.parts.end_payment().end_unproved_refunds();
        self.parts.yield_to_successor().leave_news_to_successor();
        self.parts.visit_old_relays().owe_visits();
        self.parts.visit_old_relays().revisit();
        self.parts.fetch_backups().fetch_backups();

        // 8. Ask the chain about all of the above, and tell the diary.
        self.parts.watch_chain().watch_chain();
        self.parts.recover_channel().tell_of_doubts();
        if self.parts.backups().keeps_diary() {
            self.parts.diary.tell_profile(&self.parts.profile);
            self.parts.diary.tell_contacts(&self.parts.contacts);
        }
        self.parts.write_pages().file_dockets();
        let is_unsaved = self.parts.is_unsaved();
        self.parts.write_pages().write_diary(is_unsaved);

        // 9. Send all that the turn has said to the relay together.
        self.spare_ping();
        self.parts.flush_link().flush_link();
    }

    /// A phone that has done all its work awaits no answer, so it pings only to hear of new mail in time.
    fn spare_ping(&mut self) {
        let now_ms = self.parts.context.now_ms();
        if self.parts.link.connection().is_some_and(|it| it.has_early_ping(now_ms))
            && self.is_synced()
        {
            self.parts.link.connection_mut().into_iter().for_each(|it| it.put_ping_off());
        }
    }

    fn start_coverage(&mut self) {
        let was_silent = self.parts.patience.waited_ms > 0;
        self.parts.begin_coverage(was_silent);
        self.parts.visit_old_relays().plan_visits();
        if was_silent {
            self.parts.visit_old_relays().put_visits_off_at_times();
        }
        self.parts.scan_coins().scan_for_silent_relays();
    }
}
