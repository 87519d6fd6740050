//! Getting a wallet back from its seed alone, and checking with towers that a state is the last.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::backup::{Backup, ChannelBackup, MAX_BACKUP_BYTES};

use tallyfern_wire::directory::{RelayEntry, RelayStatus};
use tallyfern_wire::envelope::{Attestation, Challenge, Finding, Subject};
use tallyfern_wire::forwarding::MAX_PAST_RELAYS;
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{GroupId, RelayId, TowerId, codec};

use crate::account::{Account, Home, Line, Phase, StoredAccount, Wish};
use crate::canvass::RETIRED_TRIES;
use crate::opening::{channel_keys, uploader};
use crate::receipts::Receipts;
use crate::{CloseReport, Event, IncomingStage, Setup, Wallet};

/// Leaves the wallet as many indexes again.
const MAX_SAID_INDEX: u32 = 1 << 30;
/// Lines from here on are no channel's index.
const BORROWED_LINES: Line = 1 << 31;
const CHECK_RETRY_MS: u64 = 1000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    answered: BTreeSet<RelayId>,
    /// The last relay that knew the phone.
    known_at: Option<RelayId>,
}

/// Asking towers for the last state that they know of.
#[derive(Default)]
pub(crate) struct Check {
    asked: BTreeMap<u32, Subject>,
    agree: BTreeSet<TowerId>,
    next_ms: u64,
}

impl Wallet {
    /// A wallet with only its seed. With coverage it asks the relays in turn for its channel, and
    /// `Event::Restored` follows. Payments that were still in the lost outbox are gone, unpaid.
    pub fn recover(setup: Setup) -> Self {
        let mut wallet = Self::new(setup, RelayId(0));
        wallet.account.edit().recovery = Some(Recovery::default());
        wallet
    }

    /// For a restored wallet whose channel was spliced by the lost phone. The next backup has those
    /// of its payments that are still open.
    pub(crate) fn recover_again(&mut self) {
        let unsent = self.outgoing.select(|sent| sent.payee.is_some());
        unsent.iter().for_each(|hash| self.reject(hash, Rejection::ChannelClosed));
        self.leave_payments_to_others();
        let Account { relay, next_number, .. } = *self.account;
        let coins = self.account.coins.clone();
        self.account = StoredAccount::new(relay);
        let account = self.account.edit();
        (account.next_number, account.coins) = (next_number, coins);
        account.recovery = Some(Recovery::default());
        self.forget_towers();
        // The same relay is asked last, as it may offer the same channel for ever.
        self.dial_next_relay();
    }

    fn leave_payments_to_others(&mut self) {
        self.outgoing.select(|_| true).iter().for_each(|hash| self.leave_to_other_copy(hash));
        for hash in self.incoming.select(|_| true) {
            let pending =
                self.incoming.edit(&hash).filter(|got| got.stage == IncomingStage::Pending);
            pending.into_iter().for_each(|got| got.stage = IncomingStage::Elsewhere);
            self.incoming.finish(&hash);
        }
    }

    /// The channel that was restored from `relay` has ended, so the phone's real one may be with another relay.
    pub(crate) fn recover_elsewhere(&mut self, relay: RelayId) {
        self.account.edit().recovery =
            Some(Recovery { answered: [relay].into(), known_at: Some(relay) });
        self.account.edit().unasked.clear();
        self.dial_next_relay();
    }

    pub(crate) fn on_backup_part(&mut self, part: &[u8]) -> Result<(), Violation> {
        self.talk().backup.extend(part);
        require(self.talk().backup.len() <= MAX_BACKUP_BYTES, "a backup is too long")
    }

    pub(crate) fn on_backup(&mut self) -> Result<(), Violation> {
        let (relay, bytes) = (self.account.relay, std::mem::take(&mut self.talk().backup));
        let (backup, homes) = self.read_backup(relay, &bytes)?;
        let is_latest = backup.last_index.is_some_and(|index| index >= self.account.next_channel);
        self.take_history(relay, &backup);
        let mut has_spare = false;
        for (home, backup) in homes.into_iter().zip(&backup.channels) {
            match backup.is_closing || self.account.home.is_none() {
                true => self.restore_channel(home, backup),
                false => has_spare = true,
            }
        }
        let recovery = self.account.edit().recovery.as_mut().expect("it asked for a backup");
        recovery.known_at = is_latest.then_some(relay).or(recovery.known_at);
        if has_spare {
            self.ask_later(relay);
        } else {
            recovery.answered.insert(relay);
        }
        self.dial_next_relay();
        Ok(())
    }

    /// An open channel in it is taken up if the wallet has none, and otherwise closed.
    pub(crate) fn take_late_backup(
        &mut self,
        relay: RelayId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let (backup, homes) = self.read_backup(relay, bytes)?;
        let is_home = self.account.home.as_ref().is_some_and(|home| home.ticket.relay == relay);
        self.account.edit().unasked.remove(&relay);
        if backup.last_index.is_none() {
            return Ok(());
        }
        let is_new = |it: &Home| self.account.homes().all(|known| known.ticket != it.ticket);
        let is_homeless = self.account.home.is_none() && self.account.opening.is_none();
        if is_homeless && homes.iter().any(|it| it.phase == Phase::Open && is_new(it)) {
            let account = self.account.edit();
            (account.relay, account.recovery) = (relay, Some(Recovery::default()));
            account.unasked.clear();
            self.redial();
            return Ok(());
        }
        if is_homeless && !self.account.stays && self.account.ended.is_empty() {
            // The only relay that knows the phone is a retired one, which had not answered.
            self.account.edit().stays = true;
            self.emit(Event::Restored { found: true });
        }
        self.take_history(relay, &backup);
        self.renew_forwardings();
        self.start_scan();
        for (mut home, backup) in homes.into_iter().zip(&backup.channels) {
            if backup.is_closing || !is_home {
                home.phase = Phase::Closing { publish: false, report: CloseReport::default() };
                // A channel that this wallet is asking for may have the same index.
                home.line |= BORROWED_LINES;
                self.restore_channel(home, backup);
            }
        }
        self.covered().chain.up_to_date = false;
        self.revisit_soon();
        self.close_spare_channels();
        Ok(())
    }

    pub(crate) fn ask_later(&mut self, relay: RelayId) {
        self.account.edit().unasked.insert(relay, RETIRED_TRIES);
    }

    /// A restored wallet never publishes, so it has the relay do that.
    pub(crate) fn close_spare_channels(&mut self) {
        let spare = self.account.ended.iter().filter(|it| it.is_spare() && self.is_here(it.line));
        for tag in spare.map(|home| home.ticket.tag).collect::<Vec<_>>() {
            self.say(&ToRelay::CloseSpare(tag));
        }
    }

    /// What a backup tells of the indexes that the phone has used, and the relays that it has had.
    fn take_history(&mut self, relay: RelayId, backup: &Backup) {
        let Some(index) = backup.last_index else { return };
        let identity = self.setup.seed.identity_key().public();
        let own = backup.forwardings.iter().filter(|it| it.identity == identity && it.is_signed());
        let account = self.account.edit();
        account.next_channel = account.next_channel.max(index + 1);
        account.moves = own.clone().map(|it| it.moves).fold(account.moves, u32::max);
        for past in own.map(|it| it.from).chain([relay]) {
            if !account.past_relays.contains(&past) && account.past_relays.len() < MAX_PAST_RELAYS {
                account.past_relays.push(past);
            }
        }
    }

    /// The lost phone may not have said where it went, or an old copy may have said otherwise.
    fn renew_forwardings(&mut self) {
        let account = self.account.edit();
        if account.past_relays.iter().all(|&past| past == account.relay) {
            return account.past_relays.clear();
        }
        (account.moves, account.move_is_stored) = (account.moves + 1, false);
        self.session_mut().into_iter().for_each(|session| session.unstored_moves = None);
    }

    fn read_backup(&self, relay: RelayId, bytes: &[u8]) -> Result<(Backup, Vec<Home>), Violation> {
        let mut backup: Backup =
            codec::decode(bytes).or(Err(Violation("a backup cannot be read")))?;
        let homes = backup.channels.iter().map(|it| self.read_channel(relay, it));
        let homes: Vec<_> = homes.collect::<Result<_, _>>()?;
        // The relay's word alone on the last index could have a key used twice.
        let said = backup.last_index.filter(|&index| index < MAX_SAID_INDEX);
        backup.last_index = homes.iter().map(|home| home.index).chain(said).max();
        Ok((backup, homes))
    }

    fn read_channel(&self, relay: RelayId, backup: &ChannelBackup) -> Result<Home, Violation> {
        let (ChannelBackup { salt, ticket, .. }, directory) = (backup, &self.setup.directory);
        let channel = Channel::from_mirror(&backup.mirror, channel_keys(&self.setup.seed, *salt))?;
        let fits = (ticket.relay, ticket.tag) == (relay, channel.terms().tag())
            && ticket.uploader == uploader(channel.keys())
            && ticket.is_valid(directory);
        require(fits, "the ticket is not valid")?;
        let mut home = Home::new(channel, *ticket, salt.index, salt.index);
        home.restored = true;
        home.uncovered.extend(home.channel.other_state_in(&backup.mirror));
        if backup.is_closing {
            home.phase = Phase::Closing { publish: false, report: CloseReport::default() };
        }
        Ok(home)
    }

    fn restore_channel(&mut self, mut home: Home, backup: &ChannelBackup) {
        let next = self.account.next.iter().map(|next| &next.home);
        if self.account.homes().chain(next).any(|known| known.ticket.tag == home.ticket.tag) {
            return;
        }
        // An old copy of the wallet may have given a second channel the same index.
        while self.account.line(home.line).is_some() {
            home.line = home.line.wrapping_sub(1) | BORROWED_LINES;
        }
        let receipts = Receipts::new(&backup.receipts);
        backup.sent.iter().for_each(|sent| self.restore_sent(&home, &receipts, sent));
        self.restore_claimed(&mut home, &receipts, &backup.claimed);
        let account = self.account.edit();
        account.room = account.room.max(home.channel.state().balances.host);
        match home.phase {
            Phase::Open => account.home = Some(home),
            _ => {
                account.ended.push(home);
                self.owe_visit(backup.ticket.relay);
            }
        }
    }

    /// The relay has not answered. Only one that may have the phone's channel is waited for.
    pub(crate) fn ask_next_relay(&mut self) {
        let relay = self.account.relay;
        if self.account.home.is_some() || self.setup.directory.status(relay) == RelayStatus::Retired
        {
            self.ask_later(relay);
        }
        self.dial_next_relay();
    }

    fn dial_next_relay(&mut self) {
        let (account, directory) = (&self.account, self.setup.directory.clone());
        let Recovery { answered, known_at } = account.recovery.as_ref().expect("it is recovering");
        let unanswered = directory.relays.iter().filter(|it| !answered.contains(&it.id));
        // Once the channel is found, only a relay that the phone has left is likely to have more.
        let is_next = |it: &&RelayEntry| {
            let is_left =
                it.status == RelayStatus::Draining || account.past_relays.contains(&it.id);
            (account.home.is_none() || is_left) && !account.unasked.contains_key(&it.id)
        };
        let relays = unanswered.clone().filter(is_next).map(|it| it.id);
        if let Some(next) = relays.min_by_key(|&relay| (relay <= account.relay, relay)) {
            self.account.edit().relay = next;
            return self.redial();
        }
        let relay = account.home.as_ref().map(|home| home.ticket.relay).or(*known_at);
        let later: Vec<_> = unanswered.map(|it| it.id).collect();
        later.into_iter().for_each(|relay| self.ask_later(relay));
        let account = self.account.edit();
        (account.recovery, account.stays) = (None, relay.is_some());
        account.relay = relay.unwrap_or(account.relay);
        self.renew_forwardings();
        self.start_scan();
        self.emit(Event::Restored { found: relay.is_some() });
        self.plan_visits();
        self.redial();
    }

    /// A relay can push a phone's records to the next group, and no further.
    fn groups_to_check(&self, home: &Home) -> BTreeSet<GroupId> {
        let (first, count) =
            (self.setup.directory.home_group(&home.ticket.tag), self.setup.directory.group_count());
        [first, GroupId((first.0 + 1) % count)].into()
    }

    /// Whether the wallet must hear from its towers before it signs or publishes anything (R8).
    pub(crate) fn is_unchecked(&self) -> bool {
        let doubted = |home: &&Home| {
            let must_be_last = home.restored && self.account.next.is_none();
            let is_stalling =
                self.coverage.as_ref().is_some_and(|coverage| coverage.stall_checks > 0);
            home.is_exposed()
                && (must_be_last || is_stalling || self.account.wish == Some(Wish::Close))
        };
        let (Some(home), Some(coverage)) =
            (self.account.home.as_ref().filter(doubted), &self.coverage)
        else {
            return false;
        };
        let directory = &self.setup.directory;
        let agree = |group| {
            directory.group(group).filter(|it| coverage.check.agree.contains(&it.id)).count()
        };
        self.groups_to_check(home).into_iter().any(|group| agree(group) < directory.quorum(group))
    }

    /// A restored wallet signs nothing until its towers have vouched for its state.
    pub(crate) fn is_unvouched(&self) -> bool {
        self.account.home.as_ref().is_some_and(|home| home.restored) && self.is_unchecked()
    }

    pub(crate) fn check_with_towers(&mut self) {
        let next_ms = self.covered().check.next_ms;
        if !self.is_unchecked() || !self.is_due(next_ms) {
            return;
        }
        let next_ms = self.now_ms + CHECK_RETRY_MS + 2 * self.rtt_ms;
        self.is_due(next_ms);
        let home = self.account.home.as_ref().expect("only a channel is checked");
        let (ticket, groups) = (home.ticket, self.groups_to_check(home));
        let challenge = Challenge(self.draw_bytes());
        let (number, check) = (self.new_request_number(), &mut self.covered().check);
        check.asked.retain(|&asked, _| asked + 16 > number);
        check.asked.insert(number, Subject::of_challenge(&challenge));
        check.next_ms = next_ms;
        for group in groups {
            let (tag, uploader) = (ticket.tag, ticket.uploader);
            self.send_direct(group, number, |request, _| ToTower::Ask {
                request,
                tag,
                uploader,
                challenge,
                latest: true,
            });
        }
    }

    pub(crate) fn on_check_answer(
        &mut self,
        number: u32,
        tower: TowerId,
        attestation: &Attestation,
    ) {
        let subject = self.covered().check.asked.get(&number).copied();
        if !subject.is_some_and(|it| {
            self.pair_key(tower).is_some_and(|key| key.verifies(&it, attestation))
        }) {
            return;
        }
        let own = self.channel().map_or(0, |channel| channel.publishable().state.number);
        match (attestation.finding, attestation.latest) {
            (Finding::Good, Some(latest)) if latest <= own => {
                _ = self.covered().check.agree.insert(tower)
            }
            (Finding::Good, Some(_)) => self.mark_stale("its towers know of a later state"),
            (Finding::Spent, _) => self.suspect_close(),
            _ => {}
        }
    }

    pub(crate) fn is_stale(&self) -> bool {
        self.account.home.as_ref().is_some_and(|home| home.stale)
    }

    /// Another copy has made its next channel of what the last one paid out. A channel of this
    /// copy's own would be empty, and would draw the payments away from that one.
    pub(crate) fn on_payout_taken(&mut self) {
        if self.account.ended.last().is_none_or(|home| home.restored) {
            return self.setup.directory.clone().relays.iter().for_each(|it| self.ask_later(it.id));
        }
        let account = self.account.edit();
        account.stays = false;
        account.ended.last_mut().expect("it was just seen").stale = true;
        self.warn_of_age("another copy has spent what its channel paid out");
    }

    pub(crate) fn mark_stale(&mut self, proof: &str) {
        if self.account.home.as_ref().is_some_and(|home| !home.stale) {
            self.account.edit_home().stale = true;
            self.account.edit().wish = None;
            self.warn_of_age(proof);
        }
    }

    fn warn_of_age(&mut self, proof: &str) {
        let advice = "It will not pay or close: use the newest copy, or restore it from its words";
        self.emit(Event::Trouble(format!("this wallet is out of date, as {proof}. {advice}")));
    }
}
