//! Getting a wallet back from its seed alone, and checking with towers that a state is the last.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::backup::{Backup, ChannelBackup, MAX_BACKUP_BYTES};
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::directory::{RelayEntry, RelayStatus};
use tallyfern_wire::envelope::{Attestation, Challenge, Finding, Subject};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{GroupId, RelayId, TowerId, codec};

use crate::account::{Home, OwnCoin, Phase, StoredAccount, Wish};
use crate::opening::{channel_keys, payout_secret, uploader};
use crate::{CloseReport, Event, Setup, Wallet};

/// Each close that has not been swept is at one of the latest channels' keys.
const SCANNED_CHANNELS: u32 = 32;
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

    /// For a restored wallet whose channel was spliced by the lost phone.
    pub(crate) fn recover_again(&mut self) {
        self.outgoing.select(|_| true).iter().for_each(|hash| self.outgoing.finish(hash));
        self.incoming.select(|_| true).iter().for_each(|hash| self.incoming.finish(hash));
        let (relay, next_number) = (self.account.relay, self.account.next_number);
        self.account = StoredAccount::new(relay);
        (self.account.edit().next_number, self.account.edit().recovery) =
            (next_number, Some(Recovery::default()));
        self.forget_towers();
        // The same relay is asked last, as it may offer the same channel for ever.
        self.ask_next_relay();
    }

    /// The restored channel has ended, so the phone's real one may be with another relay.
    pub(crate) fn recover_elsewhere(&mut self) {
        let relay = self.account.relay;
        self.account.edit().recovery =
            Some(Recovery { answered: [relay].into(), known_at: Some(relay) });
        self.ask_next_relay();
    }

    pub(crate) fn on_backup_part(&mut self, part: &[u8]) -> Result<(), Violation> {
        self.talk().backup.extend(part);
        require(self.talk().backup.len() <= MAX_BACKUP_BYTES, "a backup is too long")
    }

    pub(crate) fn on_backup(&mut self) -> Result<(), Violation> {
        let backup: Backup =
            codec::decode(&self.talk().backup).or(Err(Violation("a backup cannot be read")))?;
        let homes: Vec<_> =
            backup.channels.iter().map(|it| self.read_channel(it)).collect::<Result<_, _>>()?;
        let (relay, identity) = (self.account.relay, self.setup.seed.identity_key().public());
        let own = backup.forwardings.iter().filter(|it| it.identity == identity && it.is_signed());
        let account = self.account.edit();
        let recovery =
            account.recovery.as_mut().expect("only a recovering wallet asks for a backup");
        recovery.answered.insert(relay);
        if let Some(index) =
            backup.last_index.filter(|&index| index < u32::MAX / 2 && index >= account.next_channel)
        {
            (recovery.known_at, account.next_channel) = (Some(relay), index + 1);
            account.past_relays = own.clone().map(|it| it.from).collect();
            account.moves = own.map(|it| it.moves).max().unwrap_or(0);
        }
        for (home, backup) in homes.into_iter().zip(&backup.channels) {
            self.restore_channel(home, backup);
        }
        self.ask_next_relay();
        Ok(())
    }

    fn read_channel(&self, backup: &ChannelBackup) -> Result<Home, Violation> {
        let (ChannelBackup { salt, ticket, .. }, directory) = (backup, &self.setup.directory);
        let channel = Channel::from_mirror(&backup.mirror, channel_keys(&self.setup.seed, *salt))?;
        let fits = (ticket.relay, ticket.tag) == (self.account.relay, channel.terms().tag())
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
        if self.account.homes().any(|known| known.ticket.tag == home.ticket.tag) {
            return;
        }
        // An old copy of the wallet may have given a second channel the same index.
        while self.account.line(home.line).is_some() {
            home.line = home.line.wrapping_sub(1) | 1 << 31;
        }
        backup.sent.iter().for_each(|sent| self.restore_sent(&home, sent));
        self.restore_claimed(&mut home, &backup.claimed);
        let account = self.account.edit();
        // The relay's word on the last index could have a key used twice.
        account.next_channel = account.next_channel.max(home.index + 1);
        account.room = account.room.max(home.channel.state().balances.host);
        match backup.is_closing {
            true => account.ended.push(home),
            false => account.home = Some(home),
        }
    }

    /// Goes on to a relay that has not answered.
    pub(crate) fn ask_next_relay(&mut self) {
        let (recovery, current) =
            (self.account.recovery.as_ref().expect("it is recovering"), self.account.relay);
        let relays =
            self.setup.directory.relays.iter().filter(|it| it.status != RelayStatus::Retired);
        // Once the channel is found, only a relay that the phone has left can still owe it a close.
        let matters = |it: &&RelayEntry| {
            self.account.home.is_none()
                || it.status == RelayStatus::Draining
                || self.account.past_relays.contains(&it.id)
        };
        let unanswered: Vec<_> = relays
            .filter(matters)
            .map(|it| it.id)
            .filter(|it| !recovery.answered.contains(it))
            .collect();
        let next = unanswered.iter().find(|&&relay| relay > current).or(unanswered.first());
        let (next, known_at) = (next.copied(), recovery.known_at);
        let account = self.account.edit();
        if next.is_none() {
            (account.recovery, account.stays, account.scans) = (None, known_at.is_some(), true);
        }
        account.relay = next
            .or(account.home.as_ref().map(|home| home.ticket.relay))
            .or(known_at)
            .unwrap_or(current);
        if next.is_none() {
            self.emit(Event::Restored { found: known_at.is_some() });
            self.plan_visits();
        }
        self.redial();
    }

    /// The keys that may hold a restored wallet's coins, each with its channel's index.
    pub(crate) fn keys_to_scan(&self) -> Vec<(Option<u32>, VerifyKey)> {
        let (seed, last) = (&self.setup.seed, self.account.next_channel);
        let channels = last.saturating_sub(SCANNED_CHANNELS)..last.max(SCANNED_CHANNELS);
        let keys =
            channels.map(|index| (Some(index), SignKey::new(payout_secret(seed, index)).public()));
        keys.take(if self.account.scans { usize::MAX } else { 0 }).collect()
    }

    pub(crate) fn on_scan(&mut self, found: Vec<Vec<tallyfern_wire::chain::Coin>>) {
        for ((channel, _), coins) in self.keys_to_scan().into_iter().zip(found) {
            coins.into_iter().for_each(|coin| self.keep_coin(OwnCoin { coin, channel }));
        }
        self.account.edit().scans = false;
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
            let is_stalling = self.coverage.as_ref().is_some_and(|coverage| coverage.is_stalling);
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

    pub(crate) fn mark_stale(&mut self, proof: &str) {
        if self.account.home.as_ref().is_some_and(|home| !home.stale) {
            self.account.edit_home().stale = true;
            self.account.edit().wish = None;
            let advice =
                "It will not pay or close: use the newest copy, or restore it from its words";
            self.emit(Event::Trouble(format!("this wallet is out of date, as {proof}. {advice}")));
        }
    }
}
