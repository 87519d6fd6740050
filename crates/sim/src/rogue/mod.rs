//! Random runs with a cheat that signs, and a judge that excuses nothing.

mod dice;
mod intruder;
mod judge;
mod relay;
mod users;

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::{Height, PaymentHash};

use self::judge::Judge;
use self::users::Users;
use crate::cheats::TowerLie;
use crate::random::{self, Report};
use crate::shape::{blank_lead_of, group_towers_of};
use crate::{Shape, World};

/// Users and the cheat get a turn this often.
const TURN_MS: u64 = 250;
const IDLE_BLOCKS: Height = 4;
const PENALTY_WINDOW: u16 = 32;
const MARGINS: Margins = Margins::LONG;
/// The longest life of a payment.
const LIFETIME_BLOCKS: Height = life(120);

/// Of a payment that has so many blocks to its cutoff.
const fn life(blocks_to_collect: Height) -> Height {
    blocks_to_collect + MARGINS.cutoff_blocks()
}

/// Who cheats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    Relay,
    Phone,
    Peer,
}

type Counts = BTreeMap<&'static str, u64>;

/// A dishonest party. Its constructor builds the world, and distrusts the party.
trait Cheat {
    /// For moves that need the whole world. The others belong in an `Actor`.
    fn turn(&mut self, _world: &mut World) {}

    /// Payments have stopped. It ends its channels, or leaves that to others, and takes all it can.
    fn cash_out(&mut self, world: &mut World);

    /// Every deadline has passed. It gives up what nobody can force from it, such as a true backup.
    fn relent(&mut self, _world: &mut World) {}

    /// How often it has made each move.
    fn counts(&self) -> Counts;

    /// Honest phones' payments for which an honest relay has paid it, once for each time.
    fn takings(&self, _world: &World) -> Vec<PaymentHash> {
        Vec::new()
    }
}

/// A panic, in the product or here, is a finding.
pub fn run(role: Role, seed: u64, trace: bool) -> Report {
    random::or_panic(|| play(role, seed, trace))
}

fn play(role: Role, seed: u64, trace: bool) -> Report {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shape = Shape {
        seed,
        trace,
        phones: rng.random_range(2..=3),
        towers: group_towers_of(seed),
        group_towers: group_towers_of(seed),
        penalty_window: PENALTY_WINDOW,
        margins: MARGINS,
        blank_lead_blocks: blank_lead_of(seed),
        phone_rtt_ms: [40, 100, 300][rng.random_range(0..3)],
        ..Shape::default()
    };
    let (mut world, mut cheat): (World, Box<dyn Cheat>) = match role {
        Role::Relay => relay::enter(shape, &mut rng),
        Role::Phone => intruder::enter_as_phones(shape, &mut rng),
        Role::Peer => intruder::enter_as_peer(shape, &mut rng),
    };
    // A relay picks its own colluder.
    if role != Role::Relay && rng.random_ratio(1, 4) {
        let lie = TowerLie::ALL[rng.random_range(0..TowerLie::ALL.len())];
        world.corrupt(crate::Party::Tower(rng.random_range(0..group_towers_of(seed))), lie);
    }
    let forgets = rng.random_ratio(1, 4);
    if forgets {
        world.env.chain.ledger.forget_replaced();
    }
    let mut judge = Judge::seat(&mut world);
    let busy_blocks = rng.random_range(20..100);
    let mut users = Users::new(&mut world, rng);
    let last_cutoff = world.height() + busy_blocks + MARGINS.blocks_to_collect(LIFETIME_BLOCKS);
    let mut live = |world: &mut World, cheat: &mut dyn Cheat, blocks: Height, is_busy: bool| {
        let end = world.height() + blocks;
        while world.height() < end {
            users.turn(world, is_busy);
            cheat.turn(world);
            judge.watch(world);
            world.run_for(TURN_MS);
            if !is_busy && world.height() > last_cutoff && is_chain_idle(world) {
                world.mine(1);
            }
        }
    };
    live(&mut world, &mut *cheat, busy_blocks, true);
    world.env.trace(crate::Party::Chain, format_args!("the cheat cashes out"));
    cheat.cash_out(&mut world);
    live(&mut world, &mut *cheat, LIFETIME_BLOCKS + 2 * Height::from(PENALTY_WINDOW), false);
    world.env.trace(crate::Party::Chain, format_args!("the cheat relents"));
    cheat.relent(&mut world);
    let probes = users::cash_out(&mut world);

    let mut counts = cheat.counts();
    counts.extend(judge.counts(&world));
    world.rarities().iter().for_each(|&it| *counts.entry(it).or_default() += 1);
    counts.insert("runs on a ledger that forgets", forgets.into());
    let takings = cheat.takings(&world);
    counts.insert("honest phones' payments to the cheat", takings.len() as u64);
    let mut findings = judge.decide(&world, &probes, &takings);
    for finding in findings.iter_mut().filter(|_| forgets) {
        finding.detail += " (on a ledger that forgets)";
    }
    Report { findings, digest: world.env.digest(), counts }
}

/// Blocks then come with every turn, or the claim window would take most of a run's time.
fn is_chain_idle(world: &World) -> bool {
    let (ledger, tip) = (world.ledger(), world.height());
    let mut recent = (tip - IDLE_BLOCKS..=tip).filter_map(|height| ledger.block(height));
    ledger.mempool_len() == 0 && recent.all(|block| block.txs.is_empty())
}
