//! Every tower and every other relay keeps the latest edition of this relay's records that it was
//! handed, and shows it on each new link.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Violation, require};
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::peer::{Edition, Revoked, ToPeer};
use tallyfern_wire::tower::{Greeting, ToTower};
use tallyfern_wire::{ConnectionId, RelayId, codec};

use super::emptied::Emptied;
use crate::relay::Timer;
use crate::table::Table;
use crate::{LoadError, Node, Output, Prefix, Relay};

/// Witnesses are handed an edition at most this often.
const EDITION_MS: u64 = 1000;
/// How long a start waits for the rest once a witness has answered. A peer dials again within 300 ms.
const STRAGGLER_MS: u64 = 1000;
/// What one peer may say meanwhile.
const MAX_PUT_OFF_BYTES: usize = 8 << 20;
/// Far more trunks than two relays ever have.
const MAX_SECRETS: usize = 1024;

pub(super) struct Witnesses {
    editions: Table<(), Editions>,
    /// The editions that other relays have handed this one.
    kept: Table<RelayId, Edition>,
    /// Links to towers whose first frame is yet to come.
    ungreeted: BTreeSet<ConnectionId>,
    /// The links on which a witness has answered. Only those get an edition, so a witness that is
    /// silent now can still show the relay up later.
    answered: BTreeMap<Node, ConnectionId>,
    /// Witnesses that have lost their edition. They get one though nothing has changed.
    blank: BTreeSet<Node>,
    pub emptied: Emptied,
    next_edition_ms: u64,
    wait: Option<Wait>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Editions {
    /// It rises with the first change after it has been handed out.
    latest: u64,
    handed: BTreeMap<Node, u64>,
}

#[derive(Default)]
struct Wait {
    /// An answer has shown that its witness still has what it was handed.
    is_vouched_for: bool,
    /// From the first such answer.
    since_ms: Option<u64>,
    /// With their size.
    put_off: BTreeMap<(RelayId, ConnectionId), (Vec<ToPeer>, usize)>,
}

impl Witnesses {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            editions: Table::load(state, Prefix::Editions)?,
            kept: Table::load(state, Prefix::KeptEditions)?,
            ungreeted: BTreeSet::new(),
            answered: BTreeMap::new(),
            blank: BTreeSet::new(),
            emptied: Emptied::load(state)?,
            next_edition_ms: 0,
            wait: None,
        })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.editions.write_changes(batch);
        self.kept.write_changes(batch);
        self.emptied.write_changes(batch);
    }

    pub fn await_answers(&mut self) {
        self.wait = Some(Wait::default());
    }

    pub fn stop_waiting(&mut self) {
        self.wait = None;
    }

    pub fn are_awaited(&self) -> bool {
        self.wait.is_some()
    }

    pub fn expect_greeting(&mut self, connection: ConnectionId) {
        self.ungreeted.insert(connection);
    }

    pub fn take_greeting(&mut self, connection: ConnectionId) -> bool {
        self.ungreeted.remove(&connection)
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.ungreeted.remove(&connection);
    }

    pub fn put_off(
        &mut self,
        link: (RelayId, ConnectionId),
        message: ToPeer,
    ) -> Result<(), Violation> {
        let put_off = &mut self.wait.as_mut().expect("the caller has seen the wait").put_off;
        put_off.retain(|&(relay, connection), _| relay != link.0 || connection == link.1);
        let (messages, bytes) = put_off.entry(link).or_default();
        *bytes += codec::encode(&message).len();
        messages.push(message);
        require(*bytes <= MAX_PUT_OFF_BYTES, "too much is said to a relay that is starting")
    }

    fn latest(&self) -> u64 {
        self.editions.get(&()).map_or(0, |it| it.latest)
    }

    fn handed(&self, witness: Node) -> u64 {
        self.editions.get(&()).and_then(|it| it.handed.get(&witness)).copied().unwrap_or(0)
    }

    fn lacks_its_edition(&self, witness: Node) -> bool {
        self.handed(witness) < self.latest() || self.blank.contains(&witness)
    }

    fn change(&mut self, change: impl FnOnce(&mut Editions)) {
        let mut editions = self.editions.get(&()).cloned().unwrap_or_default();
        change(&mut editions);
        self.editions.insert((), editions);
    }
}

impl Relay {
    fn edition_for(&self, witness: Node, number: u64) -> Edition {
        let seal = self.settings.seed.derive("edition seal", &[&codec::encode(&(witness, number))]);
        Edition { number, seal: seal.0 }
    }

    /// The first message on each link to a peer.
    pub(crate) fn bear_witness(&mut self, relay: RelayId) {
        let trunks = self.peers[relay].trunks.tags().filter_map(|tag| self.channels.get(tag));
        let secrets = trunks.filter_map(|it| it.channel.last_revoked()).take(MAX_SECRETS).collect();
        let edition = self.rollback.witnesses.kept.get(&relay).copied();
        self.tell_peer(relay, ToPeer::Witness(edition, secrets));
    }

    pub(crate) fn keep_edition(&mut self, relay: RelayId, edition: Edition) {
        self.rollback.witnesses.kept.insert(relay, edition);
    }

    pub(super) fn on_peers_greeting(
        &mut self,
        (relay, connection): (RelayId, ConnectionId),
        edition: Option<Edition>,
        secrets: &[Revoked],
    ) -> Result<(), Violation> {
        require(secrets.len() <= MAX_SECRETS, "too many secrets")?;
        if secrets.iter().any(|secret| self.is_later_secret(secret)) {
            self.halt(format!("{relay} has its secret for a later state of a trunk"));
        }
        self.on_answer(Node::Relay(relay), connection, edition);
        self.ask_for_letters(relay);
        Ok(())
    }

    pub(super) fn on_towers_greeting(&mut self, connection: ConnectionId, bytes: &[u8]) {
        let Some(&Node::Tower(tower)) = self.servers.get(&connection) else { return };
        let Greeting { edition, records_since } = codec::decode_padded(bytes).unwrap_or_default();
        self.on_answer(Node::Tower(tower), connection, edition);
        let emptied = &mut self.rollback.witnesses.emptied;
        for mate in emptied.on_greeting(&self.settings.directory, tower, records_since) {
            let link = self.rollback.witnesses.answered.get(&Node::Tower(mate)).copied();
            if let Some(link) = link.filter(|it| self.servers.contains_key(it)) {
                self.hang_up(link);
            }
        }
    }

    fn on_answer(&mut self, witness: Node, connection: ConnectionId, edition: Option<Edition>) {
        let handed = self.rollback.witnesses.handed(witness);
        let edition = edition.filter(|it| *it == self.edition_for(witness, it.number));
        if edition.is_some_and(|it| it.number > handed) {
            self.halt(format!("{witness} has its seal on a later edition of its records"));
        }
        let Witnesses { answered, blank, editions, wait, .. } = &mut self.rollback.witnesses;
        answered.insert(witness, connection);
        let is_new = editions.get(&()).is_none_or(|it| it.handed.is_empty());
        wait.iter_mut().for_each(|wait| wait.is_vouched_for |= edition.is_some() || is_new);
        blank.extend((edition.is_none() && handed > 0).then_some(witness));
    }

    /// The relay serves nobody until a witness has shown an edition, or all have answered.
    pub(super) fn serve_if_due(&mut self) {
        let Some(wait) = &mut self.rollback.witnesses.wait else { return };
        let since_ms = wait.is_vouched_for.then(|| *wait.since_ms.get_or_insert(self.now_ms));
        let (directory, answered) = (&self.settings.directory, &self.rollback.witnesses.answered);
        let peers = self.other_relays().filter(|&relay| !directory.status(relay).has_ended());
        let towers = directory.running_towers().map(|tower| Node::Tower(tower.id));
        let has_all = peers.map(Node::Relay).chain(towers).all(|it| answered.contains_key(&it));
        if !has_all && !since_ms.is_some_and(|ms| self.is_due(ms + STRAGGLER_MS, Timer::Witnesses))
        {
            return;
        }
        let (wait, term) = (self.rollback.witnesses.wait.take(), self.rollback.term);
        self.rollback.change(|it| (it.served_in, it.is_unconfirmed) = (Some(term), false));
        // Their commitments have been held back.
        for tag in Vec::from_iter(self.channels.unsettled()) {
            self.resolve_again(tag);
        }
        for (link, (messages, _)) in wait.into_iter().flat_map(|wait| wait.put_off) {
            if self.link_to(link.0) == Some(Some(link.1))
                && let Err(violation) =
                    messages.into_iter().try_for_each(|it| self.on_peer_message(link.0, it))
            {
                self.expel(link.1, violation);
            }
        }
    }

    /// For a turn that has changed a channel, a payment or a letter. A copy of the disks that has
    /// missed only blocks is as good as new.
    pub(crate) fn begin_edition(&mut self) {
        let witnesses = &mut self.rollback.witnesses;
        let is_out = |it: &Editions| it.handed.values().any(|&handed| handed == it.latest);
        if witnesses.editions.get(&()).is_none_or(is_out) {
            witnesses.change(|it| it.latest += 1);
        }
        let at_ms = witnesses.next_edition_ms.max(self.now_ms + 1);
        self.is_due(at_ms, Timer::Witnesses);
    }

    pub(super) fn hand_out_edition(&mut self) {
        let witnesses = &self.rollback.witnesses;
        let (latest, at_ms) = (witnesses.latest(), witnesses.next_edition_ms);
        let is_behind = |(witness, link): &(&Node, &ConnectionId)| {
            witnesses.lacks_its_edition(**witness) && self.servers.contains_key(link)
        };
        let behind: Vec<_> =
            witnesses.answered.iter().filter(is_behind).map(|(&it, &link)| (it, link)).collect();
        if behind.is_empty() || !self.rollback.is_serving() || !self.is_due(at_ms, Timer::Witnesses)
        {
            return;
        }
        let witnesses = &mut self.rollback.witnesses;
        witnesses.next_edition_ms = self.now_ms + EDITION_MS;
        behind.iter().for_each(|(to, _)| _ = witnesses.blank.remove(to));
        witnesses.change(|it| it.handed.extend(behind.iter().map(|&(to, _)| (to, latest))));
        for (witness, connection) in behind {
            let edition = self.edition_for(witness, latest);
            match witness {
                Node::Relay(relay) => self.tell_peer(relay, ToPeer::Keep(edition)),
                Node::Tower(_) => {
                    let bytes = codec::encode(&ToTower::Keep(edition));
                    self.turn.after_commit.push(Output::Send { connection, bytes });
                }
            }
        }
    }
}
