//! Whether the wallet has anything left to do.

use tallyfern_wire::directory::TowerEntry;

use crate::parts::link::session::Session;
use crate::records::coins::Wish;
use crate::records::doubt::Doubt;
use crate::records::home::Custody;
use crate::records::incoming::is_owed_back;
use crate::wallet::Wallet;

impl Wallet {
    /// Whether a backup has begun to come. On a narrow link, other calls may time out behind it.
    pub fn is_receiving_backup(&self) -> bool {
        self.parts.backup_fetch.has_heard_any()
            || self
                .parts
                .recovery
                .unasked_relays()
                .any(|relay| !self.parts.backup_starts.of(relay).is_empty())
    }

    /// Whether too few towers have answered [`Self::look_for_later_restore`].
    pub fn may_have_later_restore(&self) -> bool {
        self.parts.diary.reading.as_ref().is_some_and(|it| it.skips_volumes())
    }

    /// Whether staying online takes the wallet from its silent relay to another.
    pub fn is_outwaiting_relay(&self) -> bool {
        self.parts.search.has_met_silence()
            && self.parts.chain.covered_tip().is_some()
            && self.parts.channels.home.is_none()
    }

    /// Whether this coverage may yet get pages stored, or bring those that a close or an order needs.
    fn has_diary_work(&self) -> bool {
        // Only a sync stays for all of a long past.
        let has_done_its_part =
            self.parts.diary.writer.has_stored_news() && self.parts.diary_calls.pace.is_spent();
        let asks_for_room =
            self.parts.backups().is_diary_full() && self.parts.diary_calls.courier.awaits_notice();
        (self.parts.backups().has_pages_to_store() && !has_done_its_part)
            || asks_for_room
            || (self.parts.backups().awaits_dockets()
                && !self.parts.diary_calls.filing.courier.is_stuck())
            || self.expects_pages()
    }

    /// A tower that has failed once in this coverage is not waited for.
    fn expects_pages(&self) -> bool {
        let is_needed = || self.doubts_of_history().has(Doubt::UnreadTowers);
        let reading =
            self.parts.diary.reading.as_ref().filter(|it| it.is_for_close() || is_needed());
        let Some(reading) = reading.filter(|_| self.parts.context.is_online()) else {
            return false;
        };
        let (reader, unread) =
            (&self.parts.diary_calls.reader, reading.unread_towers(&self.parts.directory));
        let is_awaited = |tower: &&TowerEntry| !reader.has_failed(tower.id);
        self.parts.ownership.read_only().is_none()
            && (reading.is_whole(&self.parts.directory) || unread.iter().any(is_awaited))
    }

    /// Whether it would be worth staying online for a moment, so that towers get the latest page.
    pub fn is_writing_diary(&self) -> bool {
        self.parts.backups().has_pages_to_store()
            && self.parts.conversation().has_reached_relay()
            && !self.parts.backups().is_link_needed()
    }

    /// Whether pages wait for a session while the chain answers, as after a `leave`.
    pub fn has_pages_but_no_relay(&self) -> bool {
        self.parts.backups().has_pages_to_store()
            && !self.parts.conversation().has_reached_relay()
            && self.parts.chain.covered_tip().is_some()
    }

    /// Whether towers have all that the wallet has told its diary, so that a restore would know it.
    pub fn is_diary_stored(&self) -> bool {
        let writer = &self.parts.diary.writer;
        self.parts.backups().keeps_diary() && writer.is_written() && !writer.has_untold_history()
    }

    pub(crate) fn has_read_chain(&self) -> bool {
        let needs_tip = self.parts.channels.home.is_none() && !self.parts.accepted.is_empty();
        self.parts.context.is_online()
            && (self.parts.chain.recheck_at_ms().is_some() || self.parts.unburied.is_empty())
            && !self.parts.anchoring().is_due()
            && !self.parts.chain.is_suspicious()
            && !self.parts.recovery.scans
            && (!needs_tip || self.parts.chain.covered_tip().is_some())
            && (!self.parts.channels.is_closing() || self.parts.chain.is_up_to_date())
    }

    fn has_receiving_work(&self) -> bool {
        let is_early = !self.parts.context.is_online()
            || self.parts.context.now_ms() < self.parts.waits.verdicts_due_ms();
        self.parts.incoming.has_unfinished_claims(|line| self.parts.channels.is_restored_line(line))
            || self
                .parts
                .incoming
                .iter()
                .any(|it| !it.guarded && !it.settled && self.parts.closed_claims.is_owed(it.line))
            || (self.parts.incoming.len() > 0 && is_early)
    }

    /// Whether the phone has yet to learn if its silent relay was replaced, or is leaving one that was.
    pub fn may_leave_silent_relay(&self) -> bool {
        let is_asking = self.parts.directory_lookup.is_in_first_round();
        let can_move = match &self.parts.channels.home {
            Some(home) => !home.is_usable() || self.parts.chain.is_suspicious(),
            None if self.parts.funds.stays || self.parts.funds.opening.is_some() => true,
            None => !self.parts.channels.ended.is_empty() && self.is_sought_at_ended_relay(),
        };
        let has_choice = self.parts.money().serving_relays().next().is_some();
        is_asking || (self.parts.directory_lookup.has_doubted() && can_move && has_choice)
    }

    /// Whether payers may still be led to a relay that has ended.
    pub(crate) fn is_sought_at_ended_relay(&self) -> bool {
        let has_ended = |&relay| self.parts.directory.status(relay).has_ended();
        // A `leave` can call off the channel that was to tell of the move.
        let is_untold = !self.parts.relays.move_is_stored
            && self.parts.relays.past_relays.iter().any(has_ended);
        has_ended(&self.parts.relays.relay) || is_untold
    }

    /// Whether no payment, update, tower record, opening, splice or close is unfinished.
    pub fn is_settled(&self) -> bool {
        // An order that is called off shows as queued until towers have its page.
        let awaits_page = self.parts.ownership.check_writer().is_ok()
            && self
                .parts
                .outgoing
                .cancelling(true)
                .any(|it| self.parts.channels.is_own_cancel(it.1));
        self.has_nothing_open() && !awaits_page
    }

    pub(super) fn has_nothing_open(&self) -> bool {
        if self.parts.ownership.is_inert() {
            return true;
        }
        let is_read_only = self.parts.ownership.read_only().is_some();
        self.parts.outgoing.len() == 0
            && self.parts.incoming.iter().all(|got| is_read_only && is_owed_back(got))
            && self.parts.funds.wish.is_none()
            && !self.parts.channels.is_closing()
            && !self.parts.backups().awaits_backups()
            && !self.parts.standing().owes_first_visit()
            && !self.has_funding_work()
            && !self.parts.channels.has_channel_work()
    }

    /// Whether the phone is online and has done all that it can do now.
    pub fn is_synced(&self) -> bool {
        if self.parts.ownership.read_only().is_some() {
            return self.parts.ownership.is_inert()
                || (self.has_read_chain() && !self.parts.channels.has_channel_work());
        }
        let can_leave = self.parts.money().farewell_payout().is_some()
            && self.parts.accepted.is_empty()
            && self
                .parts
                .channels
                .home
                .as_ref()
                .is_some_and(|home| !self.parts.money().has_payments(home.line));
        let has_moved_funds = !self.has_funding_work()
            && self.parts.funds.wish.is_none_or(|wish| matches!(wish, Wish::Leave { .. }));
        self.parts.link.session().is_some_and(Session::is_idle)
            && !self.parts.conversation().is_visiting()
            && !self.parts.standing().owes_first_visit()
            && !self.parts.backups().is_fetching_backups()
            && !self.has_diary_work()
            && self.parts.conversation().owed_wake_token().is_none()
            && !can_leave
            && !self.awaits_tickets()
            && !self.parts.towers.awaits_recount()
            && (has_moved_funds || self.parts.backups().is_withdrawal_stuck())
            && !self.parts.channels.has_channel_work()
            && !self.has_payment_work()
            && !self.parts.notes().has_work()
            && self.has_read_chain()
    }

    pub(super) fn has_funding_work(&self) -> bool {
        let is_ending = self
            .parts
            .channels
            .home
            .as_ref()
            .is_some_and(|home| home.farewell.is_some() || home.phase.will_publish());
        self.parts.funds.opening.is_some()
            || self.parts.channels.next.is_some()
            || self.parts.recovery.restore.is_some()
            || is_ending
            || self.parts.unburied.has_undone()
            || self.parts.money().lacks_channel()
            || self.parts.ownership.named_heir().is_some()
            || self.parts.channels.usable_home().is_some_and(|home| {
                home.custody == Custody::Shared
                    || home.cover.has_gap()
                    || self.parts.unburied.has_lost_splice(home)
                    || !self.parts.relays.move_is_stored
                    || self.parts.money().has_coins_to_deposit()
            })
    }

    fn has_payment_work(&self) -> bool {
        self.has_receiving_work()
            || self
                .parts
                .channels
                .homes()
                .any(|home| self.parts.unopened.lacks_locked_letters(home.line))
            || self.parts.payments().has_paying_work()
    }
}
