//! The relay's state, and the order in which a turn visits its parts.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::Violation;
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret, SignKey};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{ConnectionId, PhoneId, RelayId, Tag, frame};

use crate::admin::Gauges;
use crate::awake::Sessions;
use crate::blocks::ChainState;
use crate::channels::Channels;
use crate::coins::Purse;
use crate::cores::Signing;
use crate::forwardings::Forwardings;
use crate::generations::Restore;
use crate::lending::Loans;
use crate::liquidity::Liquidity;
use crate::load::LargeTables;
use crate::mail::{Mailboxes, Rivals};
use crate::members::Member;
use crate::news::Receipts;
use crate::pace::Pace;
use crate::paging::Paging;
use crate::payments::{Doubts, Payments, Releases};
use crate::peers::{Peer, Peers};
use crate::reorgs::{Amends, Recent};
use crate::rollback::Rollback;
use crate::sessions::{LastHello, Session};
use crate::sunset::Sunset;
use crate::table::Table;
use crate::towers::Towers;
use crate::trunks::Waivers;
use crate::{Input, LoadError, Node, Output, Prefix, Settings, Turn};

/// One term of one leader. The tables are replicated; all else is rebuilt from them.
pub struct Relay {
    pub(crate) settings: Settings,
    pub(crate) link_key: DhKey,
    pub(crate) identity_key: SignKey,
    /// Drawn at `take_over`, and moved on by each attempt to open a channel.
    pub(crate) chance: Secret,
    pub(crate) channels: Channels,
    pub(crate) sunset: Sunset,
    /// What this relay's phones pay (R1).
    pub(crate) payments: Payments,
    pub(crate) doubts: Doubts,
    pub(crate) releases: Releases,
    /// What they are paid.
    pub(crate) mail: Mailboxes,
    pub(crate) paging: Paging,
    pub(crate) members: Table<PhoneId, Member>,
    /// The last that each member has had taken.
    pub(crate) hellos: Table<PhoneId, LastHello>,
    pub(crate) restores: Table<PhoneId, Restore>,
    /// For backups, newest first.
    pub(crate) rivals: Rivals,
    pub(crate) receipts: Receipts,
    pub(crate) forwardings: Forwardings,
    pub(crate) liquidity: Liquidity,
    pub(crate) loans: Loans,
    pub(crate) rollback: Rollback,
    pub(crate) purse: Purse,
    pub(crate) chain: ChainState,
    pub(crate) recent: Recent,
    pub(crate) amends: Table<Tag, Amends>,
    pub(crate) waivers: Waivers,
    pub(crate) sessions: Sessions,
    pub(crate) peers: Peers,
    pub(crate) towers: Towers,
    pub(crate) servers: BTreeMap<ConnectionId, Node>,

    timers: BTreeSet<(u64, Timer)>,
    pub(crate) now_ms: u64,
    pub(crate) turn: Turn,
    pub(crate) is_sentry: bool,
    pub(crate) pace: Pace,
    pub(crate) signing: Signing,
    pub(crate) gauges: Gauges,
}

/// A timer only says when to look again, so one that is no longer needed does no harm.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Session(ConnectionId),
    TowerRequest(ConnectionId, u32),
    Trunks,
    Line,
    Witnesses,
    Tip,
}

impl Relay {
    pub(crate) fn with_tables(
        settings: Settings,
        LargeTables { mut channels, payments, mail, members, hellos }: LargeTables,
        state: &StateView,
        now_ms: u64,
    ) -> Result<Self, LoadError> {
        Ok(Self {
            link_key: settings.seed.link_key(),
            identity_key: settings.seed.identity_key(),
            chance: Secret([0; 32]),
            sunset: Sunset::load(state, channels.take_obsolete())?,
            channels,
            payments,
            doubts: Doubts::load(state)?,
            releases: Releases::default(),
            mail,
            paging: Paging::load(state)?,
            members,
            hellos,
            restores: Table::load(state, Prefix::Restores)?,
            forwardings: Forwardings::load(state)?,
            rivals: Rivals::load(state)?,
            receipts: Receipts::load(state)?,
            liquidity: Liquidity::default(),
            loans: Loans::load(state)?,
            rollback: Rollback::load(state)?,
            purse: Purse::new(settings.seed.coin_key(), Table::load(state, Prefix::Coins)?),
            chain: ChainState::new(Table::load(state, Prefix::Cursor)?),
            recent: Recent::load(state)?,
            amends: Table::load(state, Prefix::Amends)?,
            waivers: Waivers::load(state)?,
            sessions: Sessions::default(),
            peers: Peers::new(settings.directory.relays.len()),
            towers: Towers::new(settings.directory.towers.len(), now_ms),
            servers: BTreeMap::new(),

            timers: BTreeSet::new(),
            now_ms,
            turn: Turn::default(),
            is_sentry: false,
            pace: Pace::default(),
            signing: Signing::default(),
            gauges: Gauges::default(),
            settings,
        })
    }

    /// The servers to keep a link to, with an empty hello.
    pub fn nodes_to_dial(&self) -> Vec<(Node, Vec<String>, DhPublic)> {
        let directory = &self.settings.directory;
        let relays = directory.relays.iter().filter(|relay| relay.id > self.settings.id);
        let relays =
            relays.map(|relay| (Node::Relay(relay.id), relay.addresses.clone(), relay.link_key));
        let towers = directory.running_towers();
        let towers = towers
            .map(|tower| (Node::Tower(tower.id), vec![tower.address.clone()], tower.link_key));
        relays.chain(towers).collect()
    }

    /// `now_ms` counts from any fixed moment. Call `poll` after one input or many.
    pub fn handle(&mut self, now_ms: u64, input: Input) {
        self.now_ms = now_ms;
        let Some(input) = self.screen(input) else { return };
        match input {
            Input::Accepted { connection, peer, hello } => {
                match self.settings.directory.relay_with_key(&peer) {
                    Some(relay) => self.on_peer_accepted(connection, relay),
                    None => self.on_caller(connection, peer, hello),
                }
            }
            Input::Dialled { connection, node } => {
                self.servers.insert(connection, node);
                match node {
                    Node::Relay(relay) => self.adopt_link(relay, connection),
                    Node::Tower(tower) => self.towers.on_linked(tower, connection),
                }
            }
            Input::Frame { connection, bytes } => {
                if let Err(violation) = self.on_frame(connection, &bytes) {
                    self.expel(connection, violation);
                }
            }
            Input::Closed { connection } => self.forget(connection),
            Input::Chain(event) => self.on_chain_event(event),
            Input::Tip { asked_ms, height } => self.on_tip(asked_ms, height),
            Input::FeeRate(rate) => self.chain.fee_rate = rate,
            Input::Outbid(all) => self.on_outbid(all),
            Input::Shown(all) => all.into_iter().for_each(|(lock, it)| self.on_shown(lock, it)),
            Input::Applied(state) => self.page_out(&state),
            Input::Overloaded => self.pace.on_overload(now_ms),
        }
    }

    fn on_frame(&mut self, connection: ConnectionId, bytes: &[u8]) -> Result<(), Violation> {
        fn read<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>, Violation> {
            frame::messages(bytes).or(Err(Violation("a frame cannot be read")))
        }
        match self.servers.get(&connection).copied() {
            Some(Node::Relay(relay)) => self.on_peer_frame(relay, connection, read(bytes)?),
            Some(Node::Tower(tower)) => {
                read(bytes)?.into_iter().for_each(|answer| self.on_tower_answer(tower, answer));
                Ok(())
            }
            None if self.sessions.get(&connection).is_some() => {
                self.sessions.touch(connection);
                read(bytes)?
                    .into_iter()
                    .try_for_each(|message| self.on_phone_message(connection, message))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn expel(&mut self, connection: ConnectionId, violation: Violation) {
        match self.servers.get(&connection) {
            Some(node) => tracing::warn!(?node, %violation, "a server broke the protocol"),
            None => tracing::debug!(%violation, "a phone broke the protocol"),
        }
        self.hang_up(connection);
    }

    pub(crate) fn hang_up(&mut self, connection: ConnectionId) {
        self.forget(connection);
        self.turn.after_commit.push(Output::Close { connection });
    }

    fn forget(&mut self, connection: ConnectionId) {
        self.gauges.on_gone(connection);
        self.leave_lobby(connection);
        match self.servers.remove(&connection) {
            Some(Node::Relay(relay)) => self.on_link_lost(relay, connection),
            Some(Node::Tower(tower)) => self.towers.on_lost(tower, self.now_ms),
            None => self.end_session(connection),
        }
    }

    /// Does all that is due, and hands over the turn's writes and outputs.
    pub fn poll(&mut self, now_ms: u64) -> Turn {
        self.now_ms = now_ms;
        while let Some(&(_, timer)) = self.timers.first().filter(|(at_ms, _)| *at_ms <= now_ms) {
            self.timers.pop_first();
            match timer {
                Timer::Session(connection) => drop(self.sessions.touch(connection)),
                Timer::TowerRequest(connection, number) => {
                    self.give_up_tower_request(connection, number)
                }
                Timer::Trunks | Timer::Line | Timer::Witnesses | Timer::Tip => {}
            }
        }
        self.give_up_late_read();
        self.review_standing();
        let has_backlog = self.meet_deadlines();
        let mut talkers = BTreeSet::new();
        if !self.rollback.is_serving() {
            self.sessions.leave_untouched();
            self.read_tip_if_wanted();
            let untold = std::mem::take(&mut self.turn.receipts);
            let turn = self.finish_turn(&talkers, has_backlog);
            self.turn.receipts = if self.rollback.is_old() { Vec::new() } else { untold };
            return turn;
        }
        // A payment between two of this relay's own phones goes round within the turn.
        loop {
            self.run_loopback();
            let Some(connection) = self.next_session() else { break };
            self.advance_session(connection);
            talkers.insert(connection);
        }
        for relay in self.other_relays() {
            self.advance_peer(relay);
        }
        self.sign_plans();
        let has_line = self.rest();
        self.read_tip_if_wanted();
        self.finish_turn(&talkers, has_backlog || has_line)
    }

    fn finish_turn(&mut self, talkers: &BTreeSet<ConnectionId>, has_backlog: bool) -> Turn {
        self.send_broadcasts();
        let mut turn = Turn { at_ms: self.now_ms, ..std::mem::take(&mut self.turn) };
        let send = |connection| move |bytes| Output::Send { connection, bytes };
        for &connection in talkers {
            let frames = self.sessions.get_mut(&connection).and_then(Session::take_frames);
            turn.after_commit.extend(frames.into_iter().flatten().map(send(connection)));
        }
        for (connection, frames) in self.peers.iter_mut().filter_map(Peer::take_frames) {
            turn.after_commit.extend(frames.map(send(connection)));
        }
        for (connection, frames) in self.towers.take_frames() {
            turn.at_once.extend(frames.map(send(connection)));
        }
        self.channels.storage().write_changes(&mut turn.batch);
        self.payments.storage().write_changes(&mut turn.batch);
        self.mail.storage().write_changes(&mut turn.batch);
        self.rivals.write_changes(&mut turn.batch);
        if !turn.batch.is_empty() {
            self.begin_edition();
        }
        self.rollback.write_changes(&mut turn.batch);
        self.paging.write_changes(&mut turn.batch);
        self.members.write_changes(&mut turn.batch);
        self.hellos.write_changes(&mut turn.batch);
        self.restores.write_changes(&mut turn.batch);
        self.receipts.write_changes(&mut turn.batch);
        self.forwardings.write_changes(&mut turn.batch);
        self.loans.write_changes(&mut turn.batch);
        self.purse.write_changes(&mut turn.batch);
        self.chain.write_changes(&mut turn.batch);
        self.recent.write_changes(&mut turn.batch);
        self.amends.write_changes(&mut turn.batch);
        self.waivers.write_changes(&mut turn.batch);
        self.doubts.write_changes(&mut turn.batch);
        self.sunset.write_changes(&mut turn.batch);
        let unsorted = std::mem::take(&mut turn.batch);
        let mut changes = Vec::from_iter(unsorted.iter());
        changes.sort_by_key(|(key, _)| key[0]);
        changes.into_iter().for_each(|change| turn.batch.push(change));
        let next_timer_ms = self.timers.first().map(|&(at_ms, _)| at_ms);
        let is_busy = has_backlog || self.sessions.has_touched();
        turn.wake_at_ms = if is_busy { Some(self.now_ms) } else { next_timer_ms };
        turn
    }

    pub(crate) fn own_status(&self) -> RelayStatus {
        self.settings.directory.status(self.settings.id)
    }

    pub(crate) fn other_relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        let own = self.settings.id;
        self.peers.ids().filter(move |&relay| relay != own)
    }

    /// Whether `at_ms` has come. If not, `timer` fires then.
    pub(crate) fn is_due(&mut self, at_ms: u64, timer: Timer) -> bool {
        if at_ms > self.now_ms {
            self.timers.insert((at_ms, timer));
        }
        at_ms <= self.now_ms
    }
}
