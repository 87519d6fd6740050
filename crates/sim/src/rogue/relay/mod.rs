//! A dishonest relay with none of the real one's logic. It hosts every phone at first, keeps all
//! that it hears, and is fair but for the moves that its seed has picked.

mod backups;
mod blanks;
mod closes;
mod collusion;
mod line;
mod moves;
mod news;
mod notes;
mod older;
mod openings;
mod post;
mod sessions;
mod towers;
mod twists;
mod updates;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::Event as LinkEvent;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{ConnectionId, Height, PhoneId, Tag};

use self::collusion::Collusion;
use self::line::Line;
use self::moves::{Dice, Move};
use self::post::Post;
use self::sessions::Session;
use self::towers::Towers;
use super::{Cheat, Counts, TURN_MS};
use crate::{Actor, Env, Input, Party, Shape, World};

const ME: Party = Party::Replica(0, 0);
/// Each chain fault costs a transaction a block, and the chain assumption allows for one.
const CHAIN_FAULT_GAP_BLOCKS: Height = 10;
/// In usual fees: past the thrifty success, at the end of the budget, and well past it.
const DELUGES: [f64; 4] = [10.0, 45.0, 80.0, 120.0];
const TURN_TIMER: u64 = 0;
/// Any other timer is a connection's, whose greeting has waited for the towers.
const GREETING_MS: u64 = 20;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Hosting,
    CashingOut,
    Relenting,
}

struct Host {
    seed: Secret,
    dice: Dice,
    stage: Stage,
    lines: BTreeMap<Tag, Line>,
    sessions: BTreeMap<ConnectionId, Session>,
    post: Post,
    towers: Towers,
    collusion: Option<Collusion>,
    /// The phones that have had a backup that was not the whole truth.
    misled: BTreeSet<PhoneId>,
    /// The highest that each phone has shown.
    generations: BTreeMap<PhoneId, u64>,
    /// The coins that it has put into an offer of a channel.
    staked: BTreeSet<bitcoin::OutPoint>,
    next_chain_fault: Height,
}

#[derive(Clone)]
struct Rogue(Rc<RefCell<Host>>);

/// The second relay is honest, and starts with no phones.
pub(super) fn enter(shape: Shape, rng: &mut ChaCha8Rng) -> (World, Box<dyn Cheat>) {
    let mut world =
        World::without_channels(Shape { relays: 2, added_relays: 1, block_txs: 50, ..shape });
    let mut host = Host {
        seed: world.env.shape.seed_of(ME),
        dice: Dice::new(ChaCha8Rng::from_seed(rng.random())),
        stage: Stage::Hosting,
        lines: BTreeMap::new(),
        sessions: BTreeMap::new(),
        post: Post::default(),
        towers: Towers::default(),
        collusion: None,
        misled: BTreeSet::new(),
        generations: BTreeMap::new(),
        staked: BTreeSet::new(),
        next_chain_fault: 0,
    };
    world.env.trace(ME, format_args!("plays {:?}", host.dice));
    host.get_coins(&mut world.env);
    host.find_colluder(&mut world);
    let rogue = Rogue(Rc::new(RefCell::new(host)));
    world.replace(ME, rogue.clone());
    world.run_to_height(world.height() + 2);
    (world, Box::new(rogue))
}

impl Cheat for Rogue {
    fn turn(&mut self, world: &mut World) {
        let host = &mut *self.0.borrow_mut();
        host.age_a_channel(world);
        host.collude(world);
        if world.height() < host.next_chain_fault {
            return;
        }
        let is_eventful = |world: &World| {
            world.ledger().block(world.height()).is_some_and(|it| !it.txs.is_empty())
        };
        if world.ledger().mempool_len() > 0
            && host.dice.one_in(4)
            && host.dice.plays(&world.env, Move::Flood)
        {
            world.flood(host.dice.between(1..=6), 2.0);
        } else if host.has_published_claims(&world.env)
            && host.dice.one_in(4)
            && host.dice.plays(&world.env, Move::Deluge)
        {
            world.flood(host.dice.between(1..=6), host.dice.of(DELUGES));
        } else if host.dice.one_in(8)
            && is_eventful(world)
            && host.dice.plays(&world.env, Move::Reorg)
        {
            world.reorg(1);
            host.close_for_reorg(&world.env);
        } else {
            return;
        }
        host.next_chain_fault = world.height() + CHAIN_FAULT_GAP_BLOCKS;
    }

    fn cash_out(&mut self, world: &mut World) {
        let host = &mut *self.0.borrow_mut();
        host.stage = Stage::CashingOut;
        host.plan_last_closes(&world.env);
    }

    /// The words alone get nothing from a relay that refuses, and a false backup strands money for
    /// as long as no true one follows. So those whom it has misled restore once more.
    fn relent(&mut self, world: &mut World) {
        let host = &mut *self.0.borrow_mut();
        host.stage = Stage::Relenting;
        host.dice.stop();
        for phone in world.honest_phones() {
            let id = world.env.shape.seed_of(Party::Phone(phone)).link_key().public();
            if host.has_misled(&world.env, id) {
                world.restore_from_seed(phone);
            }
        }
    }

    fn counts(&self) -> Counts {
        self.0.borrow().dice.counts()
    }
}

impl Actor for Rogue {
    fn handle(&mut self, env: &mut Env, _: Party, input: Input) {
        let host = &mut *self.0.borrow_mut();
        match input {
            Input::Start => {
                env.set_accepting(ME, true);
                host.towers.dial(env, &host.seed);
                env.set_timer(ME, env.now_ms(), TURN_TIMER);
            }
            Input::Timer(TURN_TIMER) => {
                host.watch_chain(env);
                host.towers.send_due(env);
                for connection in Vec::from_iter(host.sessions.keys().copied()) {
                    host.chatter(env, connection);
                    host.serve(env, connection, true);
                }
                env.set_timer(ME, env.now_ms() + TURN_MS, TURN_TIMER);
            }
            Input::Timer(token) => host.greet(env, ConnectionId(token - 1)),
            Input::Link(LinkEvent::Accepted { connection, peer, hello }) => {
                host.on_hello(env, connection, peer, &hello);
                env.set_timer(ME, env.now_ms() + GREETING_MS, connection.0 + 1);
            }
            Input::Link(LinkEvent::Dialled { link, connection }) => {
                host.towers.on_linked(link, connection)
            }
            Input::Link(LinkEvent::Frame { connection, bytes }) => {
                match host.towers.at(connection) {
                    Some(tower) => host.on_tower_frame(env, tower, &bytes),
                    None => host.on_phone_frame(env, connection, &bytes),
                }
            }
            Input::Link(LinkEvent::Closed { connection, .. }) => {
                host.sessions.remove(&connection);
            }
            _ => {}
        }
        for (&connection, session) in &mut host.sessions {
            session.flush(env, connection);
        }
    }
}
