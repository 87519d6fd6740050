//! Dishonest phones, or a dishonest peer and its accomplice, against honest relays. They have none
//! of the product's logic, keep all that they hear, and are fair but for the moves that their seed has picked.

mod closes;
mod faults;
mod line;
mod loot;
mod mempool;
mod moves;
mod notes;
mod peer;
mod phone;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::{Event as LinkEvent, LinkId};
use tallyfern_wire::backup::Backup;
use tallyfern_wire::phone::{ChannelStatus, Hello, ToPhone};
use tallyfern_wire::{Height, PaymentHash, codec, frame};

use self::faults::Faults;
use self::line::Line;
use self::loot::Loot;
use self::moves::{Dice, Move};
use self::peer::Link;
use self::phone::Handset;
use super::{Cheat, Counts, PENALTY_WINDOW};
use crate::{Actor, Dial, Env, Input, Party, Shape, World};

/// Its name in a trace.
const ME: Party = Party::Stranger(200);
/// Few, so that a flood is quick to run.
const BLOCK_TXS: u32 = 60;
/// More than a relay has coins.
const CROWD: usize = 80;

struct Gang {
    loot: Loot,
    phones: Vec<Handset>,
    links: Vec<Link>,
    /// The links that it dials, by their peers.
    dialled: BTreeMap<LinkId, u16>,
    worked_at: Height,
    faults: Faults,
    /// Nothing can force it to answer a restored phone, so this outlasts its other moves.
    is_mute: bool,
}

#[derive(Clone)]
struct Intruder(Rc<RefCell<Gang>>);

/// Each of two relays has an honest phone and a dishonest one.
pub(super) fn enter_as_phones(shape: Shape, rng: &mut ChaCha8Rng) -> (World, Box<dyn Cheat>) {
    let shape = Shape { relays: 2, phones: 4, block_txs: BLOCK_TXS, ..shape };
    let mut world = World::without_channels(shape);
    let phones = [2, 3].map(|it| Handset::new(&world.env, it, world.env.shape.relay_of(it)));
    let balance = world.env.shape.phone_balance;
    let intruder = Intruder::new(&mut world, rng, balance, phones.into(), Vec::new());
    [2, 3].into_iter().for_each(|it| world.replace(Party::Phone(it), intruder.clone()));
    world.run_to_height(world.height() + 2);
    (world, Box::new(intruder))
}

/// Any one of three relays. In half the runs its accomplice has a channel at an honest one.
pub(super) fn enter_as_peer(shape: Shape, rng: &mut ChaCha8Rng) -> (World, Box<dyn Cheat>) {
    let trunk_balance = 10_000_000;
    let shape = Shape { relays: 3, phones: 3, block_txs: BLOCK_TXS, trunk_balance, ..shape };
    let mut world = World::without_channels(shape);
    let own = rng.random_range(0..3);
    let accomplice = Handset::new(&world.env, own.into(), (own + rng.random_range(1..3)) % 3);
    let phones = Vec::from_iter(rng.random_bool(0.5).then_some(accomplice));
    let links = (0..3).filter(|&it| it != own).map(|it| Link::new(own, it)).collect();
    let intruder = Intruder::new(&mut world, rng, trunk_balance, phones, links);
    world.replace(Party::Phone(own.into()), intruder.clone());
    world.replace(Party::Replica(own, 0), intruder.clone());
    world.run_to_height(world.height() + 2);
    (world, Box::new(intruder))
}

impl Intruder {
    fn new(
        world: &mut World,
        rng: &mut ChaCha8Rng,
        balance: u64,
        mut phones: Vec<Handset>,
        links: Vec<Link>,
    ) -> Self {
        let mut dice = Dice::new(ChaCha8Rng::from_seed(rng.random()));
        world.env.trace(ME, format_args!("plays {dice:?}"));
        let is_mute = !links.is_empty() && dice.keeps_playing(&world.env, Move::Mute);
        if dice.keeps_playing(&world.env, Move::Twin) {
            let relays = match &links[..] {
                [] => vec![0, 1],
                links => links.iter().map(|it| it.relay).collect(),
            };
            phones.extend(Vec::from_iter(phones.iter().filter_map(|it| it.twin(&relays))));
        }
        let loot = Loot::new(&mut world.env, dice, balance);
        let (dialled, worked_at, faults) = Default::default();
        let gang = Gang { loot, phones, links, dialled, worked_at, faults, is_mute };
        Self(Rc::new(RefCell::new(gang)))
    }
}

impl Gang {
    /// Just before a relay must close, strangers ask it for channels that they never fund.
    fn call_crowd(&mut self, env: &Env) {
        self.phones.retain(|it| !it.has_left());
        let is_time = |it: &&Handset| it.closes_at(&self.loot) == Some(env.height() + 4);
        if let Some(phone) = self.phones.iter().find(is_time)
            && self.loot.dice.plays(env, Move::Crowd)
        {
            let crowd = Vec::from_iter((0..CROWD).map(|_| phone.stranger(self.loot.dice.secret())));
            self.phones.extend(crowd);
        }
    }
}

impl Cheat for Intruder {
    fn turn(&mut self, world: &mut World) {
        let gang = &mut *self.0.borrow_mut();
        gang.phones.iter_mut().for_each(|it| it.turn(&mut world.env, &mut gang.loot));
        gang.links.iter_mut().for_each(|it| it.turn(&mut world.env, &mut gang.loot));
        faults::restart_a_relay(world, &mut gang.loot.dice);
        let block_ms = world.env.shape.block_ms;
        if world.now_ms() % block_ms >= block_ms / 2 && gang.worked_at != world.height() {
            gang.faults.strike(world, &mut gang.loot);
            gang.call_crowd(&world.env);
            gang.worked_at = world.height();
            gang.loot.work_on_chain(world);
        }
    }

    fn cash_out(&mut self, world: &mut World) {
        let loot = &mut self.0.borrow_mut().loot;
        loot.is_cashing_out = true;
        for tag in Vec::from_iter(loot.lines.keys().copied()) {
            if loot.dice.one_in(2) {
                loot.plan_close(&world.env, tag);
            }
        }
    }

    /// A relay closes no channel over a hold that it is owed, so the cheat ends them all.
    fn relent(&mut self, world: &mut World) {
        self.0.borrow_mut().loot.dice.stop();
        self.0.borrow_mut().links.iter_mut().for_each(Link::relent);
        let end = world.height() + 2 * Height::from(PENALTY_WINDOW) + 12;
        while world.height() < end {
            self.0.borrow_mut().loot.lines.values_mut().for_each(|it| it.close_by(0));
            self.turn(world);
            world.run_for(world.env.shape.block_ms / 4);
        }
        // Nor does it close over a blank lock, so that may have its whole window still to come.
        let has_blank = |line: &Line| {
            line.published(world.ledger()).is_some_and(|it| it.live_states().any(|it| it.is_blank))
        };
        if self.0.borrow().loot.lines.values().any(has_blank) {
            world.mine(world.margins().window().into());
            world.run_to_height(world.height() + Height::from(PENALTY_WINDOW) + 12);
        }
    }

    fn counts(&self) -> Counts {
        let loot = &self.0.borrow().loot;
        let mut counts = loot.dice.counts();
        counts.insert("the cheat's channels", loot.lines.len() as u64);
        counts
    }

    fn takings(&self, world: &World) -> Vec<PaymentHash> {
        let loot = &self.0.borrow().loot;
        let stored = world.env.relay_stores.iter().flat_map(|store| store.channels());
        let takings = stored.filter_map(|it| {
            let line = loot.lines.get(&it.channel.terms().tag())?;
            Some(line.takings(world.ledger(), it.channel.state().number))
        });
        takings.flatten().filter(|hash| !loot.own.contains(hash)).collect()
    }
}

impl Actor for Intruder {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input) {
        let Gang { loot, phones, links, dialled, is_mute, .. } = &mut *self.0.borrow_mut();
        let key_of =
            |env: &Env, relay| env.shape.seed_of(Party::Replica(relay, 0)).link_key().public();
        match (input, me.relay()) {
            (Input::Start, Some(own)) => {
                env.set_accepting(me, true);
                for relay in own + 1..env.shape.relays {
                    let (to, own_key) = (env.shape.replicas_of(relay).collect(), key_of(env, own));
                    dialled.insert(
                        env.keep_dialling(me, Dial { to, own_key, hello: Vec::new() }),
                        relay,
                    );
                }
            }
            (Input::Link(LinkEvent::Dialled { link, connection }), _) => {
                let link = links.iter_mut().find(|it| Some(&it.relay) == dialled.get(&link));
                link.into_iter().for_each(|it| it.on_linked(connection));
            }
            (Input::Link(LinkEvent::Accepted { connection, peer, hello }), _) => {
                match links.iter_mut().find(|it| key_of(env, it.relay) == peer && hello.is_empty())
                {
                    Some(link) => {
                        env.send(connection, Vec::new());
                        link.on_linked(connection);
                    }
                    None if *is_mute => env.close(connection),
                    None => {
                        let backup = ToPhone::BackupPart(codec::encode(&Backup::default()));
                        let answer = [backup, ToPhone::Welcome(ChannelStatus::Unknown)];
                        if codec::decode(&hello).is_ok_and(|it: Hello| it.restore) {
                            env.send(connection, answer.iter().flat_map(codec::encode).collect());
                        }
                    }
                }
            }
            (Input::Link(LinkEvent::Frame { connection, bytes }), _) => {
                if let Some(phone) = phones.iter_mut().find(|it| it.is_on(connection)) {
                    phone.hear(env, loot, frame::messages(&bytes).unwrap_or_default());
                } else if let Some(link) =
                    links.iter_mut().find(|it| it.connection == Some(connection))
                {
                    link.hear(env, loot, frame::messages(&bytes).unwrap_or_default());
                }
            }
            (Input::Link(LinkEvent::Closed { connection, .. }), _) => {
                phones.iter_mut().filter(|it| it.is_on(connection)).for_each(|it| it.hang_up(env));
                links.iter_mut().for_each(|it| _ = it.connection.take_if(|it| *it == connection));
            }
            _ => {}
        }
    }
}
