//! Every tower and every other relay keeps the latest edition of this relay's records that it was
//! handed, and shows it on each new link.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::{Violation, require};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::peer::{Edition, ToPeer};
use tallyfern_wire::{ConnectionId, Height, RelayId, TowerId, codec};

use super::Rollback;
use super::emptied::Emptied;
use crate::config::Settings;
use crate::effects::{Effects, Timer};
use crate::io::Node;
use crate::parts::servers::Servers;
use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::{EDITION_MS, STRAGGLER_MS};

/// What one peer may say meanwhile.
const MAX_PUT_OFF_BYTES: usize = 8 << 20;
/// A copy of the disks that has missed no change of these is as good as new.
pub(crate) const WITNESSED_TABLES: [Prefix; 4] =
    [Prefix::Channels, Prefix::Payments, Prefix::Mail, Prefix::Rivals];

type PeerLink = (RelayId, ConnectionId);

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
    wait: Option<WitnessWait>,
}

stored!(Witnesses: editions, kept, emptied);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Editions {
    /// It rises with the first change after it has been handed out.
    latest: u64,
    handed: BTreeMap<Node, u64>,
}

#[derive(Default)]
struct WitnessWait {
    /// The witnesses that have shown an edition.
    shown: BTreeSet<Node>,
    /// Since when half of the witnesses have agreed with the disks.
    vouched_ms: Option<u64>,
    has_operators_word: bool,
    /// With their size.
    put_off: BTreeMap<PeerLink, (Vec<ToPeer>, usize)>,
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

    pub fn await_answers(&mut self) {
        self.wait = Some(WitnessWait::default());
    }

    pub fn stop_waiting(&mut self) {
        self.wait = None;
    }

    pub fn are_awaited(&self) -> bool {
        self.wait.is_some()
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

impl Rollback {
    pub fn expect_greeting(&mut self, tower: ConnectionId) {
        self.witnesses.ungreeted.insert(tower);
    }

    /// Tells whether the connection is a tower's, and this is its first frame.
    pub fn take_greeting(&mut self, connection: ConnectionId) -> bool {
        self.witnesses.ungreeted.remove(&connection)
    }

    /// Keeps a peer's message until the witnesses have answered.
    pub fn put_off(&mut self, link: PeerLink, message: ToPeer) -> Result<(), Violation> {
        let put_off =
            &mut self.witnesses.wait.as_mut().expect("the caller has seen the wait").put_off;
        put_off.retain(|&(relay, connection), _| relay != link.0 || connection == link.1);
        let (messages, bytes) = put_off.entry(link).or_default();
        *bytes += codec::encode(&message).len();
        messages.push(message);
        require(*bytes <= MAX_PUT_OFF_BYTES, "too much is said to a relay that is starting")
    }

    pub fn kept_edition(&self, relay: RelayId) -> Option<Edition> {
        self.witnesses.kept.get(&relay).copied()
    }

    pub fn keep_edition(&mut self, relay: RelayId, edition: Edition) {
        self.witnesses.kept.insert(relay, edition);
    }

    /// Whether the records know nothing of having handed out this edition, though it has their seal.
    pub fn is_later_edition(&self, witness: Node, edition: Edition) -> bool {
        edition.number > self.witnesses.handed(witness)
    }

    /// `has_edition` tells whether the witness has shown one with this relay's seal.
    pub fn on_answer(&mut self, witness: Node, connection: ConnectionId, has_edition: bool) {
        let handed = self.witnesses.handed(witness);
        let Witnesses { answered, blank, wait, .. } = &mut self.witnesses;
        answered.insert(witness, connection);
        if let Some(wait) = wait {
            wait.shown.extend(has_edition.then_some(witness));
        }
        blank.extend((!has_edition && handed > 0).then_some(witness));
    }

    /// A tower has said from what height it has its records. Gives the links to dial anew.
    pub fn on_records_since(
        &mut self,
        tower: TowerId,
        height: Height,
        directory: &Directory,
    ) -> Vec<ConnectionId> {
        let mates = self.witnesses.emptied.on_greeting(directory, tower, height).into_iter();
        mates.filter_map(|mate| self.witnesses.answered.get(&Node::Tower(mate)).copied()).collect()
    }

    /// It stands in for the witnesses that have lost their editions, and not for silent ones.
    pub fn take_operators_word(&mut self) {
        self.witnesses.wait.iter_mut().for_each(|wait| wait.has_operators_word = true);
    }

    /// The relay serves nobody until half of its witnesses agree with its disks, or all have
    /// answered. If all have lost their editions, nobody can tell whether a held payment has been
    /// delivered. If the wait ends now, gives what peers have said during it.
    pub fn end_wait_if_due(
        &mut self,
        settings: &Settings,
        holds_payments: impl Fn() -> bool,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Option<Vec<(PeerLink, Vec<ToPeer>)>> {
        let (witnesses, directory) = (&self.witnesses, &settings.directory);
        let wait = witnesses.wait.as_ref()?;
        let peers = settings.other_relays().filter(|&relay| !directory.status(relay).has_ended());
        let towers = directory.running_towers().map(|tower| Node::Tower(tower.id));
        let listed = Vec::from_iter(peers.map(Node::Relay).chain(towers));
        let answered = || listed.iter().filter(|it| witnesses.answered.contains_key(it));
        let needs_none = |it: &Node| wait.has_operators_word || witnesses.handed(*it) == 0;
        let has_proof = !wait.shown.is_empty() || listed.iter().all(needs_none);
        let agreeing = answered().filter(|it| wait.shown.contains(it) || needs_none(it)).count();
        let has_all = answered().count() == listed.len() && (has_proof || !holds_payments());
        let is_vouched = has_proof && 2 * agreeing >= listed.len();
        let is_over = |wait: &mut WitnessWait| {
            let since_ms = is_vouched.then(|| *wait.vouched_ms.get_or_insert(now_ms));
            has_all
                || since_ms.is_some_and(|ms| effects.is_due(ms + STRAGGLER_MS, Timer::Witnesses))
        };
        let (wait, term) = (self.witnesses.wait.take_if(is_over)?, self.term);
        self.change(|it| (it.served_in, it.is_unconfirmed) = (Some(term), false));
        Some(wait.put_off.into_iter().map(|(link, (messages, _))| (link, messages)).collect())
    }

    /// The witnesses to hand the latest edition to now, with their links and their copies of it.
    pub fn take_due_editions(
        &mut self,
        servers: &Servers,
        seed: &Secret,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Vec<(Node, ConnectionId, Edition)> {
        let witnesses = &self.witnesses;
        let (latest, at_ms) = (witnesses.latest(), witnesses.next_edition_ms);
        let is_behind = |(witness, link): &(&Node, &ConnectionId)| {
            witnesses.lacks_its_edition(**witness) && servers.get(link).is_some()
        };
        let mut behind = witnesses.answered.iter().filter(is_behind).peekable();
        if behind.peek().is_none() || !self.is_serving() || !effects.is_due(at_ms, Timer::Witnesses)
        {
            return Vec::new();
        }
        let behind: Vec<_> = behind.map(|(&it, &link)| (it, link)).collect();
        let witnesses = &mut self.witnesses;
        witnesses.next_edition_ms = now_ms + EDITION_MS;
        behind.iter().for_each(|(to, _)| _ = witnesses.blank.remove(to));
        witnesses.change(|it| it.handed.extend(behind.iter().map(|&(to, _)| (to, latest))));
        behind.into_iter().map(|(to, link)| (to, link, sealed_edition(seed, to, latest))).collect()
    }

    /// For a turn that has changed one of the `WITNESSED_TABLES`.
    pub fn begin_edition(&mut self, now_ms: u64, effects: &mut Effects) {
        let witnesses = &mut self.witnesses;
        let is_out = |it: &Editions| it.handed.values().any(|&handed| handed == it.latest);
        if witnesses.editions.get(&()).is_none_or(is_out) {
            witnesses.change(|it| it.latest += 1);
        }
        let at_ms = witnesses.next_edition_ms.max(now_ms + 1);
        effects.is_due(at_ms, Timer::Witnesses);
    }
}

pub(crate) fn sealed_edition(seed: &Secret, witness: Node, number: u64) -> Edition {
    let seal = seed.derive("edition seal", &[&codec::encode(&(witness, number))]);
    Edition { number, seal: seal.0 }
}
