//! All that surrounds the parties: the clock, chance, the network and the chain.

mod chain;
mod dials;
mod health;
mod hosts;
mod links;
mod tap;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_chain::ChainEvent;
use tallyfern_wire::Height;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::directory::{Directory, SignedDirectory};
use tallyfern_wire::rotation::Successor;

pub use chain::Chain;
pub use dials::Dial;
pub use tap::{Action, Frame};

use crate::history::{Finding, History, Noted};
use crate::store::{PhoneStore, RelayStore};
use crate::{Party, Shape};

/// One run of one party's process.
pub trait Actor {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input);
}

pub enum Input {
    /// The first input.
    Start,
    /// From [`Env::set_timer`].
    Timer(u64),
    Link(tallyfern_net::Event),
    /// After [`Env::follow_chain`].
    Chain(ChainEvent),
    /// What a closure given to [`Env::call_chain`] returned.
    Reply(Box<dyn Any>),
    /// From the replica with this index. `None` says that the link to it has closed.
    Raft(usize, Option<Vec<u8>>),
}

/// Small faults that go on all the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// A packet is late by up to this much.
    pub jitter_ms: u64,
    /// A write takes up to this long, and reading a block this long.
    pub disk_ms: u64,
    /// The chance that a frame is lost, and its connection with it.
    pub phone_breaks: f64,
    pub server_breaks: f64,
    /// The chance that a hello arrives a second time, seconds later.
    pub hello_replays: f64,
    /// The chance that a Raft frame is lost, and also that it is repeated late.
    pub raft_mishaps: f64,
    /// The chance that a relay is told in a turn that it is overloaded.
    pub overloads: f64,
}

type Errand = Box<dyn FnOnce(&mut Env)>;

enum Happening {
    Input(Input),
    Errand(Errand),
}

/// It waits while `to` is paused, or cut off from `from`.
struct Scheduled {
    from: Party,
    to: Party,
    /// If given, no later life of `to` gets it.
    life: Option<u64>,
    what: Happening,
}

/// The time, and a count that keeps ties in order.
type Slot = (u64, u64);

pub struct Env {
    pub shape: Shape,
    pub directory: Arc<Directory>,
    pub rng: ChaCha8Rng,
    pub weather: Weather,
    pub chain: Chain,
    pub history: History,
    pub phone_stores: Vec<PhoneStore>,
    pub relay_stores: Vec<RelayStore>,
    /// Runs each step of the relays' logic, so that a test can measure it.
    pub around_relays: fn(&mut dyn FnMut()),
    /// Likewise, for each input to a tower.
    pub around_towers: fn(&mut dyn FnMut()),
    pub(crate) tower_stores: BTreeMap<Party, tallyfern_tower::MemoryStore>,
    /// Of those that run, as of their last tick.
    pub(crate) leader_statuses: BTreeMap<Party, tallyfern_admin::LeaderStatus>,
    pub(crate) tower_statuses: BTreeMap<Party, tallyfern_admin::TowerStatus>,
    now_ms: u64,
    scheduled: u64,
    queue: BTreeMap<Slot, Scheduled>,
    held: Vec<(Slot, Scheduled)>,
    lives: BTreeMap<Party, u64>,
    paused: BTreeSet<Party>,
    sides: BTreeMap<Party, usize>,
    recovering: BTreeSet<Party>,
    pub(crate) delays_ms: BTreeMap<(Party, Party), u64>,
    /// Counts down at each edge of a write. At 0 the party crashes.
    pub(crate) fuses: BTreeMap<Party, u32>,
    hosts: hosts::Hosts,
    pub(crate) links: links::Links,
    pub(crate) taps: Vec<tap::Tap>,
    pub(crate) wiretap: crate::checks::Wiretap,
    digest: DefaultHasher,
}

impl Env {
    pub(crate) fn new(shape: Shape) -> Self {
        let directory = Arc::new(shape.directory());
        Self {
            directory: directory.clone(),
            rng: ChaCha8Rng::seed_from_u64(shape.seed),
            weather: Weather::default(),
            chain: Chain::new(&shape),
            history: History { margins: shape.margins, ..History::default() },
            phone_stores: vec![PhoneStore::new(directory); shape.phones],
            relay_stores: (0..shape.relays).map(|_| RelayStore::default()).collect(),
            around_relays: |step| step(),
            around_towers: |step| step(),
            tower_stores: BTreeMap::new(),
            leader_statuses: BTreeMap::new(),
            tower_statuses: BTreeMap::new(),
            now_ms: 0,
            scheduled: 0,
            queue: BTreeMap::new(),
            held: Vec::new(),
            lives: BTreeMap::new(),
            paused: BTreeSet::new(),
            sides: BTreeMap::new(),
            recovering: BTreeSet::new(),
            delays_ms: BTreeMap::new(),
            fuses: BTreeMap::new(),
            hosts: hosts::Hosts::default(),
            links: links::Links::default(),
            taps: Vec::new(),
            wiretap: Default::default(),
            digest: DefaultHasher::new(),
            shape,
        }
    }

    /// `None` while no phone can have an older one.
    pub(crate) fn signed_directory(&self) -> Option<Arc<SignedDirectory>> {
        let signer = || self.authority(self.directory.rotations.successors.len());
        (self.directory.serial > 0).then(|| Arc::new(self.directory.signed(&signer())))
    }

    fn authority(&self, replacements: usize) -> SignKey {
        let first = self.shape.seed_of(Party::Chain);
        (0..replacements).fold(first, |seed, _| seed.derive("successor", &[])).identity_key()
    }

    /// Relays and towers learn of it at their next start.
    pub fn replace_authority(&mut self) {
        let count = self.directory.rotations.successors.len();
        let (old, new) = (self.authority(count), self.authority(count + 1).public());
        let directory = Arc::make_mut(&mut self.directory);
        directory.rotations.successors.push(Successor::new(&directory.authority, &old, new));
        directory.serial += 1;
    }

    pub fn now_ms(&self) -> u64 {
        self.now_ms
    }

    pub fn height(&self) -> Height {
        self.chain.ledger.height()
    }

    pub fn set_timer(&mut self, me: Party, at_ms: u64, token: u64) {
        self.post(me, me, at_ms, Input::Timer(token));
    }

    /// Hands `input` to the life that `to` has now.
    pub(crate) fn post(&mut self, from: Party, to: Party, at_ms: u64, input: Input) {
        let life = Some(self.life(to));
        self.schedule(at_ms, Scheduled { from, to, life, what: Happening::Input(input) });
    }

    fn errand(&mut self, from: Party, to: Party, at_ms: u64, run: impl FnOnce(&mut Env) + 'static) {
        let what = Happening::Errand(Box::new(run));
        self.schedule(at_ms, Scheduled { from, to, life: None, what });
    }

    /// Hands `input` over before anything else happens.
    fn hand(&mut self, to: Party, input: Input) {
        self.post(to, to, 0, input);
    }

    fn schedule(&mut self, at_ms: u64, scheduled: Scheduled) {
        self.scheduled += 1;
        self.queue.insert((at_ms, self.scheduled), scheduled);
    }

    /// Moves the clock on to the next input, but not past `until_ms`.
    pub(crate) fn next(&mut self, until_ms: u64) -> Option<(Party, Input)> {
        while let Some(first) = self.queue.first_entry().filter(|first| first.key().0 <= until_ms) {
            let (slot, next) = first.remove_entry();
            self.now_ms = self.now_ms.max(slot.0);
            if next.life.is_some_and(|life| life != self.life(next.to)) {
                continue;
            }
            if self.paused.contains(&next.to) || self.is_cut(next.from, next.to) {
                self.held.push((slot, next));
                continue;
            }
            match next.what {
                Happening::Input(input) => return Some((next.to, input)),
                Happening::Errand(run) => run(self),
            }
        }
        self.now_ms = self.now_ms.max(until_ms);
        None
    }

    fn life(&self, party: Party) -> u64 {
        self.lives.get(&party).copied().unwrap_or(0)
    }

    /// Ends the party's timers, calls and connections. With `silent` its peers are not told.
    pub(crate) fn end_life(&mut self, party: Party, silent: bool) {
        *self.lives.entry(party).or_default() += 1;
        self.stop_following(party);
        self.set_accepting(party, false);
        self.drop_connections(party, silent);
        if self.is_paused(party) {
            self.set_paused(party, false);
        }
    }

    pub fn is_paused(&self, party: Party) -> bool {
        self.paused.contains(&party)
    }

    pub(crate) fn set_paused(&mut self, party: Party, paused: bool) {
        set_member(&mut self.paused, party, paused);
        self.review_reach();
    }

    /// Whether a replica has yet to make up for what its disk may have lost (R17).
    pub fn is_recovering(&self, party: Party) -> bool {
        self.recovering.contains(&party)
    }

    pub(crate) fn set_recovering(&mut self, party: Party, recovering: bool) {
        set_member(&mut self.recovering, party, recovering);
    }

    pub(crate) fn set_sides(&mut self, sides: &[&[Party]]) {
        let places = sides.iter().enumerate();
        self.sides = places.flat_map(|(n, side)| side.iter().map(move |&it| (it, n))).collect();
        self.review_reach();
    }

    fn review_reach(&mut self) {
        self.queue.extend(self.held.drain(..));
        self.review_silences();
    }

    pub fn is_cut(&self, from: Party, to: Party) -> bool {
        matches!((self.sides.get(&from), self.sides.get(&to)), (Some(a), Some(b)) if a != b)
    }

    /// Of a packet that leaves now, and different each time.
    fn latency_ms(&mut self, from: Party, to: Party) -> u64 {
        let servers = from.is_server() && to.is_server();
        let rtt_ms = if servers { self.shape.server_rtt_ms } else { self.shape.phone_rtt_ms };
        let delay_ms = self.delays_ms.get(&(from, to)).copied().unwrap_or(0);
        let queue_ms = self.hosts.pass(from, to, self.now_ms);
        rtt_ms / 2 + delay_ms + queue_ms + self.between(0..=self.weather.jitter_ms)
    }

    pub(crate) fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        if range.start() == range.end() { *range.start() } else { self.rng.random_range(range) }
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random_bool(probability)
    }

    pub(crate) fn write_ends_ms(&mut self) -> u64 {
        self.now_ms + self.between(0..=self.weather.disk_ms)
    }

    /// Call it just before and just after a write. If it says so, do nothing more.
    pub(crate) fn crashes_here(&mut self, me: Party) -> bool {
        self.fuses.get_mut(&me).is_some_and(|fuse| {
            *fuse = fuse.saturating_sub(1);
            *fuse == 0
        })
    }

    pub(crate) fn send_raft(&mut self, me: Party, peer: usize, frame: Option<Vec<u8>>) {
        let Party::Replica(relay, index) = me else { return };
        let (to, mishaps) = (Party::Replica(relay, peer), self.weather.raft_mishaps);
        let at_ms = self.now_ms + self.latency_ms(me, to);
        if self.is_cut(me, to) || self.chance(mishaps) {
            return;
        }
        if self.chance(mishaps) {
            let late_ms = at_ms + self.between(0..=2000);
            self.post(me, to, late_ms, Input::Raft(index, frame.clone()));
        }
        self.post(me, to, at_ms, Input::Raft(index, frame));
    }

    pub fn trace(&self, party: Party, text: Arguments) {
        if self.shape.trace {
            let (party, seconds) = (format!("{party:?}"), self.now_ms as f64 / 1000.0);
            println!("{seconds:8.3} #{:<4} {party:<10} {text}", self.height());
        }
    }

    pub(crate) fn noted<T>(&self, party: Party, what: T) -> Noted<T> {
        let (handset, party) = (party, self.shape.owner(party));
        Noted { at_ms: self.now_ms, height: self.height(), party, handset, what }
    }

    pub(crate) fn find(&mut self, party: Party, check: &'static str, detail: Arguments) {
        if !self.history.cheats.contains(&party) {
            self.trace(party, format_args!("FINDING [{check}] {detail}"));
            let detail = format!("{party:?} at {} ms: {detail}", self.now_ms);
            self.history.findings.push(Finding { check, detail });
        }
    }

    pub(crate) fn add_to_digest(&mut self, party: Party, what: impl Hash) {
        (self.now_ms, party, what).hash(&mut self.digest);
    }

    /// Stands for every frame so far, all that phones have stored and shown, and the time of each.
    pub fn digest(&self) -> u64 {
        let mut digest = self.digest.clone();
        (self.scheduled, self.chain.ledger.tip().hash).hash(&mut digest);
        digest.finish()
    }
}

fn set_member(set: &mut BTreeSet<Party>, party: Party, is_member: bool) {
    if is_member {
        set.insert(party);
    } else {
        set.remove(&party);
    }
}
