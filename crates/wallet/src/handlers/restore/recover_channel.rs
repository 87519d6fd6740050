//! Getting a wallet back from its words, by having its relay close the channel (R8).
//!
//! A restored wallet signs nothing in an old channel. It only spends what a confirmed commitment
//! pays it, and believes a backup only as far as that rebuilds the commitment.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, Height, RelayId, StateNumber};

use crate::borrows::RecoverChannelHandler;
use crate::io::Event;
use crate::parts::recovery::{CLOCK_ERA_BLOCKS, MAX_STEP, Restore};
use crate::records::home::Home;
use crate::records::incoming::IncomingStage;
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::timing::{BACKUP_STRAGGLERS_MS, CHANNEL_PATIENCE_MS};

/// Puts counts of moves above those of 0.5.0, which were the clock's minutes.
const CLOCK_ERA_MOVES: u32 = 1 << 27;
/// More than a phone keeps up, and few enough for the count to last until `MAX_HEIGHT`.
const MOVES_IN_A_BLOCK: u32 = 10;

impl RecoverChannelHandler<'_> {
    fn begin_reading_diary(&mut self) {
        let open = self.channels.homes().filter(|it| !it.is_closed());
        self.diary.begin_reading(open.map(|it| it.ticket.relay));
    }

    pub fn begin_recovery(&mut self) {
        let known_at = self.channels.ended.last().map(|_| self.relays.relay);
        self.recovery.begin(known_at);
        self.begin_reading_diary();
        // An order may have ended with no page, while the file was read-only.
        if self.numbers.next_number > 0 {
            self.diary.retell_ids_afresh();
        }
        self.chain.forget_tip();
        self.flush_link().fall_silent();
    }

    pub fn on_later_generation(&mut self, later: Generation) -> Result<(), Violation> {
        let is_genuine = later == Generation::new(&self.settings.seed, later.number);
        require(is_genuine && later.number > self.recovery.generation, "a made-up generation")?;
        let is_written = !self.recovery.awaits_generation() && self.diary.has_stored_volume();
        self.recovery.on_later_generation(later, is_written);
        // If the restore goes on, an earlier one had a number that was ahead.
        if self.recovery.restore.is_none() {
            self.yield_to_successor()
                .on_superseded("its words have been restored on another phone");
        }
        Ok(())
    }

    /// The phone of a later restore must stay the one in use, though no relay may have heard of it.
    /// Gives `false` while only the chain can tell whether an unfinished restore is the earlier.
    pub fn give_way_to_later_restore(&mut self) -> bool {
        let read = self.diary.reading.as_ref().map_or(0, |it| it.last_volume());
        if self.recovery.restore.is_none() && read > self.diary.writer.volume() {
            self.yield_to_successor()
                .on_superseded("its words have been restored on another phone");
        }
        let last = read.max(self.recovery.generation);
        let restore = self.recovery.restore.as_ref().filter(|_| last > self.diary.writer.volume());
        let Some(restore) = restore else { return true };
        let chain = (self.chain.covered_tip(), self.directory.block_ms);
        let is_earlier = restore.is_before(last, chain, self.context.clocks());
        if is_earlier == Some(true) {
            self.recovery.finish();
            // A chain that has stood still makes an earlier restore look later too.
            self.yield_to_successor().on_superseded(
                "its words have been restored on another phone, perhaps while this one waited",
            );
        }
        is_earlier.is_some()
    }

    /// A relay that is out cannot correct the number, and a phone's clock may be years wrong. So the
    /// chain orders restores, and the clock only those of one block.
    fn begin_generation(&mut self, tip: Height) {
        let blocks = u64::from(tip.min(MAX_HEIGHT) + CLOCK_ERA_BLOCKS);
        let number = (blocks << 32) | u64::from(self.context.now_ms() as u32);
        // Two copies of one file must not count on to the same number.
        let step = 1 + u64::from_le_bytes(self.effects.draw_bytes()) % MAX_STEP;
        self.recovery.begin_generation(number, step);
        self.diary.begin_volume(self.recovery.generation);
    }

    /// What a diary tells of the indexes that the phone has used, and the relays that it has had.
    pub fn recall_whereabouts(
        &mut self,
        relay: RelayId,
        past_relays: impl Iterator<Item = RelayId>,
        last_index: Option<u32>,
    ) {
        let directory = self.directory.clone();
        let Some(last_index) = last_index.filter(|_| directory.relay(relay).is_some()) else {
            return;
        };
        self.note_past(past_relays.chain([relay]), last_index);
        self.recovery.find_at(relay);
        if self.recovery.restore.is_none() {
            self.on_late_news();
        }
    }

    /// For a channel in a relay's backup. A file that has signed that state has its ids too.
    pub fn compare_with_diary(
        &mut self,
        home: &Home,
        sent: Option<Amount>,
        hidden_in: StateNumber,
    ) {
        let next = self.channels.next.iter().map(|next| &next.home);
        let has_signed = self.channels.homes().chain(next).any(|own| {
            own.ticket.tag == home.ticket.tag
                && !own.is_restored()
                && own.channel.newest_state().number >= home.channel.state().number
        });
        if !has_signed && !self.unburied.has_own_spare(home.ticket.tag) {
            self.diary.compare_with_backup(home, sent, hidden_in);
        }
    }

    /// Tells the user and the diary what a restore has left in doubt.
    pub fn tell_of_doubts(&mut self) {
        if !self.backups().keeps_diary() {
            return;
        }
        self.suspect_later_channel();
        self.weigh_published_states();
        self.excuse_ended_relays();
        if self.recovery.restore.is_none() && !self.backups().is_fetching_backups() {
            self.effects.emit_all(self.diary.warn_of_doubts());
        }
        self.diary.assure(&self.directory, self.numbers.next_number);
    }

    pub fn advance_recovery(&mut self) {
        let Some(&Restore { has_generation, known_at, .. }) = self.recovery.restore.as_ref() else {
            return;
        };
        if !has_generation {
            let tip = self.chain.covered_tip().filter(|_| !self.diary.is_unread());
            let Some(tip) = tip else { return };
            self.begin_generation(tip);
            return self.take_directory().ask_every_relay();
        }
        let patience_ms =
            if known_at.is_some() { BACKUP_STRAGGLERS_MS } else { CHANNEL_PATIENCE_MS };
        // Only an answer shows that the phone has a network at all. Every relay may be dead, or have
        // answered in an earlier wake, so the chain's answer stands for theirs.
        if self.chain.covered_tip().is_some() {
            let now_ms = self.context.now_ms();
            self.backup_fetch.begin_waiting(now_ms);
        }
        let until_ms = self.backup_fetch.answered_ms().map(|at_ms| at_ms + patience_ms);
        let is_all_in = !self.backups().is_fetching_backups() && !self.backups().awaits_backups();
        if is_all_in || until_ms.is_some_and(|at_ms| self.effects.is_due(self.context, at_ms)) {
            self.finish_recovery(known_at);
        }
    }

    fn finish_recovery(&mut self, known_at: Option<RelayId>) {
        let directory = self.directory.clone();
        let (ended, silent): (Vec<_>, Vec<_>) =
            self.recovery.unasked.keys().partition(|&&relay| directory.status(relay).has_ended());
        let answered = self.money().serving_relays().find(|relay| !silent.contains(relay));
        self.recovery.finish();
        self.funds.want_channel(known_at.is_some() || !silent.is_empty());
        self.relays.settle_at(known_at.or(answered), &silent, &ended);
        self.renew_forwardings();
        self.recovery.start_scan();
        self.effects.emit(Event::Restored { found: known_at.is_some() });
        if let Some(relay) = silent.first().filter(|_| known_at.is_none()) {
            let news =
                "has not answered, and may have this wallet's money. It is asked at each wake";
            self.effects.emit(Event::Delayed(format!("{relay} {news}")));
        }
        self.visit_old_relays().plan_visits();
    }

    pub fn on_late_news(&mut self) {
        self.renew_forwardings();
        self.recovery.start_scan();
    }

    /// `relays` has the latest last.
    pub fn note_past(&mut self, relays: impl Iterator<Item = RelayId>, last_index: u32) {
        self.channels.use_indexes_below(last_index.saturating_add(1));
        self.relays.note_past(relays);
    }

    /// The lost phone may not have said where it went, or may say otherwise.
    fn renew_forwardings(&mut self) {
        // The relay that knows the count may be dead, so the restore's block gives it.
        let blocks = (self.recovery.generation >> 32) as u32;
        let least = CLOCK_ERA_MOVES.saturating_add(blocks.saturating_mul(MOVES_IN_A_BLOCK));
        if !self.relays.renew_forwardings(least) {
            return;
        }
        self.link.session_mut().into_iter().for_each(|session| session.announcement.start_again());
    }

    /// A note that ends in a restored channel may have paid for a sale that no page tells of.
    pub fn judge_ended_notes(&mut self) {
        let is_own = |line| self.channels.line(line).is_some_and(|it| !it.is_restored());
        let notes = self.outgoing.finished().filter(|it| it.is_note() && !is_own(it.line));
        self.diary.judge_notes(notes);
    }

    /// What ends as *elsewhere* is left out, so that a later restore can take it up again.
    pub fn note_shown_payments(&mut self) {
        use OutgoingStage::{Delivered, Refunded, Rejected};
        let is_shown = |it: &&Outgoing| {
            matches!(it.stage, Delivered { .. } | Refunded { .. } | Rejected(Rejection::Lapsed))
        };
        let sent = self.outgoing.finished().filter(is_shown).map(|it| (it.line, it.face.hash));
        let got = self.incoming.finished().filter(|it| it.stage != IncomingStage::Elsewhere);
        // `due_from_close` takes a shown claim of the phone's own commitment for one that it has won.
        let is_own = |home: &Home| {
            let commitment = home.report().and_then(|report| report.ending?.commitment);
            !home.is_restored() && commitment.is_some_and(|it| it.by == Side::Guest)
        };
        let got = got.filter(|it| {
            it.settled
                || !it.has_failed()
                || !self.channels.line(it.line).is_some_and(|it| is_own(it) && !it.is_closed())
        });
        let got: Vec<_> = got.collect();
        for (line, hash) in sent.chain(got.into_iter().map(|it| (it.line, it.face.hash))) {
            if self.channels.line(line).is_some_and(|home| !home.is_usable()) {
                self.channels.note_shown(line, hash);
            }
        }
    }

    /// Another phone has made its next channel of what the last one paid out, so a relay has hidden
    /// one of the two from the other, or was out.
    pub fn on_payout_taken(&mut self) {
        // With a channel the wallet spends payouts itself, so only a later volume proves it.
        if !self.money().lacks_channel() {
            return self.diary.look_for_later_restore();
        }
        if self.channels.ended.iter().all(Home::is_restored) {
            return self.take_directory().ask_every_relay();
        }
        self.yield_to_successor()
            .on_superseded("another phone has spent what its channel paid out");
    }
}
