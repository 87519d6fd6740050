//! A world that a test scripts: building it, and letting time pass.

mod drain;
mod faults;
mod groups;
mod lives;
mod notes;
mod phones;
mod reorgs;
mod stall;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyfern_replica::StateView;
use tallyfern_replica::store::MemoryStore;
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::{Margins, is_final};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, Height, PaymentHash, Tag};

pub(crate) use drain::BURIAL_BLOCKS;
pub use faults::{Death, Disk};

use crate::checks::Promises;
use crate::nodes::relay_settings;
use crate::{Action, Actor, Env, Frame, Party, Phone, Shape, logs};

/// A tower pays for urgent transactions with these.
const TOWER_COINS: [Amount; 4] = [10_000_000; 4];
/// Covers a channel's reserve and its funding's fee.
const CHANNEL_OVERHEAD: Amount = 2_000_000;
const BARE_OVERHEAD: Amount = 70_000;
const TRUNKS_PER_PEER: usize = 6;
const SPARE_COINS: usize = 4;
const CHECK_EVERY_MS: u64 = 1000;
const SET_UP_BLOCKS: u64 = 40;
/// Longer than any retry that a healthy world waits for.
const QUIET_MS: u64 = 1200;

pub struct World {
    pub env: Env,
    /// And after them their twins, as far as any has run.
    phones: Vec<Phone>,
    /// The running servers, and whatever a test has put in.
    actors: BTreeMap<Party, Box<dyn Actor>>,
    replica_disks: BTreeMap<Party, faults::Disks<Arc<MemoryStore>>>,
    tower_disks: BTreeMap<Party, faults::Disks<tallyfern_tower::MemoryStore>>,
    next_order: u64,
    next_check_ms: u64,
    /// By order id, for promise 3.
    pub(crate) waiting_since_ms: BTreeMap<u64, u64>,
    /// The letters that each phone had as it woke, until it is synced.
    pub(crate) waiting_at_wake: BTreeMap<usize, BTreeSet<PaymentHash>>,
    pub(crate) promises: Promises,
}

impl World {
    /// Every trunk and every phone's channel is open, and the phones are asleep.
    pub fn new(shape: Shape) -> Self {
        let mut world = Self::without_channels(shape);
        let phones = 0..world.phones.len();
        phones.clone().for_each(|phone| world.open(phone));
        let is_ready = |world: &World| {
            world.phones.iter().all(|phone| phone.wallet.is_synced()) && world.has_all_trunks()
        };
        assert!(world.run_until(SET_UP_BLOCKS * world.env.shape.block_ms, is_ready), "no set-up");
        phones.for_each(|phone| world.sleep(phone));
        world.run_for(4 * world.env.shape.phone_rtt_ms);
        world
    }

    /// The servers are funded and starting.
    pub fn without_channels(shape: Shape) -> Self {
        logs::catch();
        let mut env = Env::new(shape.clone());
        let mut grants: Vec<_> =
            (0..shape.relays).flat_map(|it| relay_grants(&shape, it)).collect();
        for tower in 0..shape.towers {
            let key = shape.seed_of(Party::Tower(tower)).coin_key().public();
            grants.extend(TOWER_COINS.map(|size| (key, size)));
        }
        for phone in 0..shape.phones {
            grants.push((
                shape.seed_of(Party::Phone(phone)).coin_key().public(),
                shape.phone_balance,
            ));
        }
        for lot in grants.chunks(tallyfern_chain::MAX_FAUCET_OUTPUTS) {
            env.chain.ledger.faucet(lot).expect("the faucet can afford a world");
        }
        env.mine(1);
        env.run_chain();
        let mut world = Self {
            phones: (0..shape.phones).map(|phone| Phone::new(&mut env, phone)).collect(),
            env,
            actors: BTreeMap::new(),
            replica_disks: BTreeMap::new(),
            tower_disks: BTreeMap::new(),
            next_order: 0,
            next_check_ms: 0,
            waiting_since_ms: BTreeMap::new(),
            waiting_at_wake: BTreeMap::new(),
            promises: Promises::default(),
        };
        world.phones.iter_mut().for_each(|phone| phone.turn(&mut world.env));
        shape.servers().into_iter().for_each(|server| world.start(server, Disk::Kept));
        world
    }

    pub(crate) fn has_all_trunks(&self) -> bool {
        let relays = self.env.shape.relays;
        let status = |relay| self.env.directory.status(tallyfern_wire::RelayId(relay));
        let in_service = || (0..relays).filter(|&relay| status(relay) != RelayStatus::Retired);
        // Relays that are short of funds keep only the trunks that they need.
        self.env.shape.relay_funds.is_some()
            || in_service().all(|host| {
                in_service().all(|guest| guest <= host || !self.trunks(host, guest).is_empty())
            })
    }

    /// The trunks between two relays whose funding is final and unspent.
    pub fn trunks(&self, relay: u16, peer: u16) -> Vec<Tag> {
        let stored = self.env.relay_stores[usize::from(relay)].channels();
        let terms =
            stored.filter(|it| it.peer() == Some(peer)).map(|it| it.channel.terms().clone());
        let is_open = |status| matches!(status, OutputStatus::Unspent { height, .. } if is_final(height, self.height()));
        terms.filter(|it| is_open(self.ledger().output(it.funding))).map(|it| it.tag()).collect()
    }

    pub fn now_ms(&self) -> u64 {
        self.env.now_ms()
    }

    pub fn margins(&self) -> Margins {
        self.env.shape.margins
    }

    pub fn cutoff(&self, expiry: Height) -> Height {
        self.margins().cutoff(expiry)
    }

    pub fn height(&self) -> Height {
        self.env.height()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.env.chain.ledger
    }

    /// Handles one input, unless none comes by `until_ms`.
    pub fn step(&mut self, until_ms: u64) -> bool {
        let Some((party, input)) = self.env.next(until_ms) else { return false };
        match (self.actors.get_mut(&party), party) {
            (Some(actor), _) => actor.handle(&mut self.env, party, input),
            (None, Party::Phone(phone)) => {
                self.phones[phone].handle(&mut self.env, input);
                self.check_sync(phone);
            }
            (None, _) => {}
        }
        for line in logs::take() {
            self.env.trace(party, format_args!("logs: {line}"));
            self.env.history.logs.push(self.env.noted(party, line));
        }
        if self.env.fuses.get(&party) == Some(&0) {
            self.kill(party, Death::PowerCut);
        }
        self.check_cover();
        if self.now_ms() >= self.next_check_ms {
            self.next_check_ms = self.now_ms() + CHECK_EVERY_MS;
            self.check_waits();
        }
        true
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let until_ms = self.now_ms() + duration_ms;
        while self.step(until_ms) {}
    }

    /// Stops at the very input that makes `is_done` true. Tells whether one did in time.
    #[must_use]
    pub fn run_until(&mut self, limit_ms: u64, mut is_done: impl FnMut(&World) -> bool) -> bool {
        let until_ms = self.now_ms() + limit_ms;
        while !is_done(self) {
            if !self.step(until_ms) {
                return is_done(self);
            }
        }
        true
    }

    /// Until nothing but pings has been sent for a while. Panics if that takes ten minutes.
    pub fn run_until_quiet(&mut self) {
        let (started_ms, quiet_ms) = (self.now_ms(), QUIET_MS + 2 * self.env.shape.phone_rtt_ms);
        let is_quiet = |world: &World| {
            world.now_ms() >= world.env.links.last_sent_ms.max(started_ms) + quiet_ms
        };
        assert!(self.run_until(600_000, is_quiet), "the world never falls quiet");
    }

    /// At the chain's own pace, and until all have heard of the last block.
    pub fn run_to_height(&mut self, height: Height) {
        let limit_ms =
            u64::from(height.saturating_sub(self.height()) + 1) * self.env.shape.block_ms;
        assert!(
            self.run_until(limit_ms, |world| world.height() >= height),
            "the chain stands still"
        );
        self.run_for(2 * self.env.shape.server_rtt_ms);
    }

    /// All at once, so nobody gets to act between them.
    pub fn mine(&mut self, blocks: u32) {
        self.env.mine(blocks);
    }

    /// `tap` sees each frame as it is sent, but for Raft's, and may change it. Earlier taps come first.
    pub fn tap(&mut self, tap: impl FnMut(&mut Frame, &mut Env) -> Action + 'static) {
        self.env.taps.push(Box::new(tap));
    }

    pub fn remove_taps(&mut self) {
        self.env.taps.clear();
    }

    /// Ends the party's own process, and gives all its inputs to `actor` until `kill`.
    pub fn replace(&mut self, party: Party, actor: impl Actor + 'static) {
        match party {
            Party::Phone(phone) => self.sleep(phone),
            _ => self.kill(party, Death::Crash),
        }
        self.distrust(party);
        self.launch(party, Box::new(actor));
    }

    /// The checks promise this party nothing and blame it for nothing. A replica stands for its relay.
    pub fn distrust(&mut self, party: Party) {
        let replicas = party.relay().into_iter().flat_map(|it| self.env.shape.replicas_of(it));
        self.env.history.cheats.extend(replicas.chain([party]));
    }

    /// The replica that serves phones in the newest term.
    pub fn leader(&self, relay: u16) -> Option<Party> {
        self.env.leader(relay)
    }

    /// With `replica_state`, all that `Relay::load` needs.
    pub fn relay_settings(&self, relay: u16) -> tallyfern_relay::Settings {
        relay_settings(&self.env, relay)
    }

    /// What the replica has applied, which trails its commits by a tick or so.
    pub fn replica_state(&self, replica: Party) -> StateView {
        StateView::of(&*self.replica_disks[&replica].current)
    }

    pub fn tower_store(&self, tower: u16) -> &tallyfern_tower::MemoryStore {
        &self.tower_disks[&Party::Tower(tower)].current
    }
}

fn relay_grants(shape: &Shape, relay: u16) -> Vec<(VerifyKey, Amount)> {
    let overhead = if shape.relay_funds.is_some() { BARE_OVERHEAD } else { CHANNEL_OVERHEAD };
    let trunks = TRUNKS_PER_PEER * usize::from(shape.relays - 1);
    let phones = shape.phones.div_ceil(shape.relays.into()) + SPARE_COINS;
    let plenty = vec![shape.trunk_balance; trunks];
    let own_funds = shape.relay_funds.map_or(plenty, |funds| vec![funds]);
    let sizes = [own_funds, vec![shape.phone_room; phones]].concat();
    let key = shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
    sizes.into_iter().map(|size| (key, size + overhead)).collect()
}
