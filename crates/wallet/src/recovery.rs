//! Getting a wallet back from its words, by having its relay close the channel (R8).
//!
//! A restored wallet signs nothing in an old channel. It only spends what a confirmed commitment
//! pays it, and believes a backup only as far as that rebuilds the commitment.

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::backup::{Backup, ChannelBackup, Generation, MAX_BACKUP_CHANNELS};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::forwarding::MAX_PAST_RELAYS;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Height, PaymentHash, RelayId, codec};

use crate::account::{BORROWED_LINES, Home, Line};
use crate::canvass::RETIRED_TRIES;
use crate::choosing::PATIENCE_MS;
use crate::opening::payout_secret;
use crate::receipts::Receipts;
use crate::{Event, IncomingStage, Outgoing, OutgoingStage, Setup, Wallet};

/// Leaves the wallet as many indexes again.
const MAX_SAID_INDEX: u32 = 1 << 30;
/// By which a generation counts on from the last.
const MAX_STEP: u64 = 1 << 16;
/// Once one relay has known the phone, the silent ones are waited for only this long.
const STRAGGLERS_MS: u64 = 3000;
/// Puts generations above those of 0.4.0, which were the clock's milliseconds.
const CLOCK_ERA_BLOCKS: Height = 1024;
/// Puts counts of moves above those of 0.5.0, which were the clock's minutes.
const CLOCK_ERA_MOVES: u32 = 1 << 27;
/// More than a phone keeps up, and few enough for the count to last until `MAX_HEIGHT`.
const MOVES_IN_A_BLOCK: u32 = 10;
/// Relays that have ended are silent in every restore, and must leave room for the wallet's own.
const PLACES_FOR_ENDED: usize = MAX_PAST_RELAYS - 2;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// A generation needs the chain's height, which comes with the first coverage.
    has_generation: bool,
    /// The last relay that knew the phone.
    known_at: Option<RelayId>,
}

impl Wallet {
    /// A wallet with only its seed. With coverage it asks every relay for its channel, and
    /// `Event::Restored` follows. Payments that were still in the lost outbox are gone, unpaid.
    pub fn recover(setup: Setup) -> Self {
        let mut wallet = Self::new(setup, RelayId(0));
        wallet.begin_recovery();
        wallet
    }

    pub(crate) fn begin_recovery(&mut self) {
        let known_at = self.account.ended.last().map(|_| self.account.relay);
        self.account.edit().recovery = Some(Recovery { has_generation: false, known_at });
        self.begin_reading_diary();
        self.coverage.iter_mut().for_each(|coverage| coverage.chain.forget_tip());
        self.fall_silent();
    }

    /// Every hello carries it.
    pub(crate) fn generation(&self) -> Option<Generation> {
        let number = self.account.generation;
        (number > 0).then(|| Generation::new(&self.setup.seed, number))
    }

    pub(crate) fn on_later_generation(&mut self, later: Generation) -> Result<(), Violation> {
        let is_genuine = later == Generation::new(&self.setup.seed, later.number);
        require(is_genuine && later.number > self.account.generation, "a made-up generation")?;
        let is_written = !self.awaits_generation() && self.account.diary.has_stored_volume();
        let account = self.account.edit();
        // A restore that has read this one's page counts on from it, and so is the later of the two.
        if is_written && later.number - account.generation <= MAX_STEP {
            account.recovery = None;
        }
        account.generation = later.number;
        match &mut account.recovery {
            // An earlier restore had a number that was ahead.
            Some(recovery) => recovery.has_generation = false,
            None => self.on_superseded("its words have been restored on another phone"),
        }
        Ok(())
    }

    /// A relay that is out cannot correct the number, and a phone's clock may be years wrong. So the
    /// chain orders restores, and the clock only those of one block.
    fn begin_generation(&mut self, tip: Height) {
        let blocks = u64::from(tip.min(MAX_HEIGHT) + CLOCK_ERA_BLOCKS);
        let number = (blocks << 32) | u64::from(self.now_ms as u32);
        // Two copies of one file must not count on to the same number.
        let step = 1 + u64::from_le_bytes(self.draw_bytes()) % MAX_STEP;
        let account = self.account.edit();
        let last = account.generation;
        account.generation = if number > last { number } else { last.saturating_add(step) };
        account.diary.begin_volume(account.generation);
    }

    /// The diary shows the generations that relays may be unable to tell of.
    pub(crate) fn count_generations_from(&mut self, last: u64) {
        if self.awaits_generation() {
            self.account.edit().generation = last.max(self.account.generation);
        }
    }

    /// What a diary tells of the indexes that the phone has used, and the relays that it has had.
    pub(crate) fn recall_whereabouts(
        &mut self,
        relay: RelayId,
        past_relays: impl Iterator<Item = RelayId>,
        last_index: Option<u32>,
    ) {
        let directory = self.setup.directory.clone();
        let Some(last_index) = last_index.filter(|_| directory.relay(relay).is_some()) else {
            return;
        };
        self.note_past(past_relays.chain([relay]), last_index);
        match &mut self.account.edit().recovery {
            Some(recovery) => recovery.known_at = Some(relay),
            None => self.on_late_news(),
        }
    }

    /// The height of the last restore, once that has stopped waiting for relays.
    pub(crate) fn restored_at(&self) -> Option<Height> {
        let blocks = (self.account.generation >> 32) as Height;
        self.account.recovery.is_none().then(|| blocks.saturating_sub(CLOCK_ERA_BLOCKS))
    }

    pub(crate) fn awaits_generation(&self) -> bool {
        self.account.recovery.as_ref().is_some_and(|it| !it.has_generation)
    }

    pub(crate) fn advance_recovery(&mut self) {
        let Some(&Recovery { has_generation, known_at }) = self.account.recovery.as_ref() else {
            return;
        };
        if !has_generation {
            let tip = self.covered_tip().filter(|_| !self.account.diary.is_unread());
            let Some(tip) = tip else { return };
            self.begin_generation(tip);
            self.account.edit().recovery = Some(Recovery { has_generation: true, known_at });
            return self.ask_every_relay();
        }
        let patience_ms = if known_at.is_some() { STRAGGLERS_MS } else { PATIENCE_MS };
        // Only an answer shows that the phone has a network at all. Relays that answered in an
        // earlier wake are not asked again, so the chain's answer stands for theirs.
        let has_answers = self.account.unasked.len() < self.setup.directory.relays.len();
        if has_answers && self.covered_tip().is_some() {
            let now_ms = self.now_ms;
            self.covered().canvass.begin_waiting(now_ms);
        }
        let until_ms = self.covered().canvass.answered_ms().map(|at_ms| at_ms + patience_ms);
        let is_all_in = !self.is_canvassing() && !self.awaits_backups();
        if is_all_in || until_ms.is_some_and(|at_ms| self.is_due(at_ms)) {
            self.finish_recovery(known_at);
        }
    }

    fn finish_recovery(&mut self, known_at: Option<RelayId>) {
        let directory = self.setup.directory.clone();
        let (ended, silent): (Vec<_>, Vec<_>) =
            self.account.unasked.keys().partition(|&&relay| directory.status(relay).has_ended());
        let answered = self.serving_relays().find(|relay| !silent.contains(relay));
        let account = self.account.edit();
        (account.recovery, account.stays) = (None, known_at.is_some() || !silent.is_empty());
        account.relay = known_at.or(answered).unwrap_or(account.relay);
        // Any of them may be the one that printed invoices name.
        let guesses = ended.iter().rev().map(|&relay| (relay, PLACES_FOR_ENDED));
        for (relay, places) in silent.iter().map(|&it| (it, MAX_PAST_RELAYS)).chain(guesses) {
            if !account.past_relays.contains(&relay) && account.past_relays.len() < places {
                account.past_relays.push(relay);
            }
        }
        self.renew_forwardings();
        self.start_scan();
        self.emit(Event::Restored { found: known_at.is_some() });
        if let Some(relay) = silent.first().filter(|_| known_at.is_none()) {
            let news =
                "has not answered, and may have this wallet's money. It is asked at each wake";
            self.emit(Event::Delayed(format!("{relay} {news}")));
        }
        self.plan_visits();
    }

    pub(crate) fn ask_later(&mut self, relay: RelayId) {
        self.account.edit().unasked.insert(relay, RETIRED_TRIES);
    }

    pub(crate) fn ask_every_relay(&mut self) {
        self.setup.directory.clone().relays.iter().for_each(|relay| self.ask_later(relay.id));
    }

    pub(crate) fn take_backup(&mut self, relay: RelayId, bytes: &[u8]) -> Result<(), Violation> {
        let backup: Backup =
            codec::decode_padded(bytes).or(Err(Violation("a backup cannot be read")))?;
        require(backup.channels.len() <= MAX_BACKUP_CHANNELS, "a backup has too many channels")?;
        let homes = backup.channels.iter().map(|it| self.read_channel(relay, it));
        let homes: Vec<_> = homes.collect::<Result<_, _>>()?;
        self.account.edit().unasked.remove(&relay);
        let named = backup.last_index.filter(|&index| index < BORROWED_LINES);
        self.account.edit().named_indexes.extend(named.map(|index| (relay, index)));
        // The relay's word alone on the last index could have a key used twice.
        let said = named.map(|index| index.min(MAX_SAID_INDEX));
        let Some(index) = homes.iter().map(|home| home.index).chain(said).max() else {
            return Ok(());
        };
        let was_unknown = self.account.homes().next().is_none() && self.account.next.is_none();
        // A channel proves its index, so no relay draws the wallet to itself by naming a high one.
        let proven = homes.iter().map(|home| home.index).max();
        let is_latest = match self.account.homes().map(|home| home.index).max() {
            Some(known) => proven >= Some(known),
            None => proven.is_some() || index >= self.account.next_channel,
        };
        // A file may have passed every index that a relay can name.
        let is_best = |recovery: &&mut Recovery| is_latest || recovery.known_at.is_none();
        if let Some(recovery) = self.account.edit().recovery.as_mut().filter(is_best) {
            recovery.known_at = Some(relay);
        }
        self.take_history(relay, index, &backup);
        for (home, backup) in homes.into_iter().zip(&backup.channels) {
            self.restore_channel(home, backup);
        }
        self.covered().chain.up_to_date = false;
        if self.account.recovery.is_none() {
            if was_unknown {
                self.account.edit().stays = true;
                self.emit(Event::Restored { found: true });
            }
            self.on_late_news();
        }
        Ok(())
    }

    fn on_late_news(&mut self) {
        self.renew_forwardings();
        self.start_scan();
    }

    /// What a backup tells of the indexes that the phone has used, and the relays that it has had.
    fn take_history(&mut self, relay: RelayId, last_index: u32, backup: &Backup) {
        let identity = self.setup.seed.identity_key().public();
        let own = backup.forwardings.iter().filter(|it| it.identity == identity && it.is_signed());
        let account = self.account.edit();
        account.moves = own.clone().map(|it| it.moves).fold(account.moves, u32::max);
        self.note_past(own.map(|it| it.from).chain([relay]), last_index);
    }

    /// `relays` has the latest last.
    fn note_past(&mut self, relays: impl Iterator<Item = RelayId>, last_index: u32) {
        let account = self.account.edit();
        account.next_channel = account.next_channel.max(last_index.saturating_add(1));
        for past in relays {
            account.past_relays.retain(|&known| known != past);
            account.past_relays.insert(0, past);
        }
        account.past_relays.truncate(MAX_PAST_RELAYS);
    }

    /// The lost phone may not have said where it went, or may say otherwise.
    fn renew_forwardings(&mut self) {
        // The relay that knows the count may be dead, so the restore's block gives it.
        let blocks = (self.account.generation >> 32) as u32;
        let least = CLOCK_ERA_MOVES.saturating_add(blocks.saturating_mul(MOVES_IN_A_BLOCK));
        let account = self.account.edit();
        if account.past_relays.iter().all(|&past| past == account.relay) {
            // An unfinished move has been called off, and no relay would ever confirm it.
            account.move_is_stored = true;
            return account.past_relays.clear();
        }
        account.moves = account.moves.saturating_add(1).max(least);
        account.move_is_stored = false;
        self.session_mut().into_iter().for_each(|session| session.announcement.start_again());
    }

    fn read_channel(&self, relay: RelayId, backup: &ChannelBackup) -> Result<Home, Violation> {
        let &ChannelBackup { index, ticket, .. } = backup;
        let channel = Channel::from_mirror(&backup.mirror, payout_secret(&self.setup.seed, index))?;
        let uploader = DhKey::new(channel.keys().uploader_secret()).public();
        let fits =
            (ticket.relay, ticket.tag, ticket.uploader) == (relay, channel.terms().tag(), uploader);
        require(fits && ticket.is_valid(&self.setup.directory), "the ticket is not valid")?;
        let mut home = Home::restored(channel, ticket, index);
        home.uncovered.extend(home.channel.other_state_in(&backup.mirror));
        home.unheard = home.channel.unheard_in(&backup.mirror).map(Box::new);
        Ok(home)
    }

    /// Gives its line, unless the wallet has the channel as its own or can learn nothing of it.
    pub(crate) fn keep_restored(&mut self, mut home: Home) -> Option<Line> {
        let next = self.account.next.iter().map(|next| &next.home);
        let known = self.account.homes().chain(next).find(|it| it.ticket.tag == home.ticket.tag);
        match known {
            Some(known) if known.is_restored() => {
                let is_later = home.channel.state().number > known.channel.newest_state().number;
                if !is_later && (known.has_had_backup || self.has_ended_void(known)) {
                    return None;
                }
                home.line = known.line;
                self.account.edit_line(home.line).learn(home.clone());
            }
            Some(_) => return None,
            // A reorg may bring its line back to it, and it would then be listed twice.
            None if self.account.unburied.has_own_spare(home.ticket.tag) => return None,
            None => {
                // Two phones with these words may have given two channels the same index.
                while self.account.line(home.line).is_some() {
                    home.line = home.line.wrapping_sub(1) | BORROWED_LINES;
                }
                self.account.edit().ended.push(home.clone());
            }
        }
        Some(home.line)
    }

    fn restore_channel(&mut self, mut home: Home, backup: &ChannelBackup) {
        let Some(line) = self.keep_restored(home.clone()) else { return };
        home.line = line;
        self.account.edit_line(home.line).has_had_backup = true;
        let receipts = Receipts::new(&backup.receipts);
        backup.sent.iter().for_each(|sent| self.restore_sent(&home, &receipts, sent));
        self.restore_claimed(&home, &receipts, &backup.claimed);
        // The file may have followed the close to its end without these payments, or this state.
        if self.has_payments(home.line)
            || self.account.line(home.line).is_some_and(Home::is_stranded)
        {
            self.account.edit_line(home.line).phase.follow_again();
        }
        let account = self.account.edit();
        account.room = account.room.max(home.channel.state().balances.host);
        self.owe_visit(home.ticket.relay);
    }

    /// The chain has nothing more to show of such a channel.
    fn has_ended_void(&self, home: &Home) -> bool {
        let ending = home.report().and_then(|report| report.ending);
        home.is_closed() && ending.is_some_and(|it| it.txid == home.channel.terms().funding.txid)
    }

    /// What ends as *elsewhere* is left out, so that a later restore can take it up again.
    pub(crate) fn note_shown_payments(&mut self) {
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
                || it.stage != IncomingStage::Lapsed
                || !self.account.line(it.line).is_some_and(|it| is_own(it) && !it.is_closed())
        });
        let got: Vec<_> = got.collect();
        for (line, hash) in sent.chain(got.into_iter().map(|it| (it.line, it.face.hash))) {
            if self.account.line(line).is_some_and(|home| !home.is_usable()) {
                self.account.edit_line(line).shown.insert(hash);
            }
        }
    }

    /// A claim that lapsed in an earlier channel may have been made again in this one.
    pub(crate) fn has_shown(&self, home: &Home, hash: &PaymentHash) -> bool {
        self.account.homes().any(|it| it.index >= home.index && it.shown.contains(hash))
    }

    /// Another phone has made its next channel of what the last one paid out, so a relay has hidden
    /// one of the two from the other.
    pub(crate) fn on_payout_taken(&mut self) {
        if self.account.ended.iter().all(Home::is_restored) {
            return self.ask_every_relay();
        }
        self.on_superseded("another phone has spent what its channel paid out");
    }
}
