//! The real registrar, with its book in a folder, as a party of a world.

use std::collections::BTreeMap;

use tallyfern_net::{Event, LinkId};
use tallyfern_registrar::{Backup, Folder, IssuedPass, Liaison, PassChange, dialling_of};
use tallyfern_sim::{Actor, Death, Dial, Env, Input, Party, World};
use tallyfern_wire::pass::{PASS_LINK_HELLO, Tier};
use tallyfern_wire::policy::Policy;
use tallyfern_wire::{Amount, PhoneId, RelayId};
use tempfile::TempDir;

pub const PAYMENT: Amount = 10_000;
pub const DAY: Amount = 25_000;
pub const MOST: Amount = 1_020_000;
pub const REGISTRAR: Party = Party::Stranger(7);
const LOOK_EVERY_MS: u64 = 100;
/// For a restart of every relay, and a few exchanges with the registrar.
const SETTLING_MS: u64 = 6000;

struct Node {
    liaison: Liaison,
    own_key: PhoneId,
    links: BTreeMap<LinkId, RelayId>,
}

impl Actor for Node {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input) {
        match input {
            Input::Start => {
                for relay in env.directory.relays.clone() {
                    let dial = Dial::new(&relay.addresses, self.own_key, PASS_LINK_HELLO.into());
                    self.links.insert(env.keep_dialling(me, dial), relay.id);
                }
                env.set_timer(me, env.now_ms(), 0);
            }
            Input::Timer(_) => env.set_timer(me, env.now_ms() + LOOK_EVERY_MS, 0),
            Input::Link(Event::Dialled { link, connection }) => {
                self.liaison.on_dialled(connection, self.links[&link])
            }
            Input::Link(Event::Frame { connection, bytes }) => {
                let answer = self.liaison.on_frame(connection, &bytes).unwrap();
                answer.into_iter().for_each(|it| env.send(connection, it));
            }
            Input::Link(Event::Closed { connection, .. }) => self.liaison.on_closed(connection),
            _ => {}
        }
        self.liaison.take_news().unwrap().into_iter().for_each(|(to, it)| env.send(to, it));
    }
}

pub struct Operator {
    folder: Folder,
    policy: Policy,
    _dir: TempDir,
}

pub fn key_of(world: &World, phone: usize) -> PhoneId {
    world.env.shape.seed_of(Party::Phone(phone)).link_key().public()
}

impl Operator {
    /// With an empty book, and the tiers `basic` and `firm`. The world does not know of it yet.
    pub fn new(world: &World) -> Self {
        let (dir, authority) =
            (tempfile::tempdir().unwrap(), world.env.shape.seed_of(Party::Chain));
        let directory = world.env.directory.signed(&authority.identity_key());
        let folder =
            Folder::create(dir.path(), &directory, "a:1", dialling_of("KE").unwrap()).unwrap();
        let mut policy = Policy { registrar: Some(folder.entry().unwrap()), ..Policy::default() };
        for (name, by) in [("basic", 1), ("firm", 100)] {
            let tier = Tier {
                name: name.into(),
                payment: by * PAYMENT,
                day: by * DAY,
                balance: by * MOST,
            };
            policy.passes.set_tier(tier).unwrap();
        }
        Self { folder, policy, _dir: dir }
    }

    pub fn requiring_passes(world: &mut World) -> Self {
        let mut operator = Self::new(world);
        operator.require_passes(world, true);
        operator
    }

    pub fn require_passes(&mut self, world: &mut World, are_required: bool) {
        self.set_policy(world, are_required);
        self.start(world);
    }

    /// The registrar is not started.
    pub fn set_policy(&mut self, world: &mut World, are_required: bool) {
        self.policy.passes.require(are_required).unwrap();
        world.set_policy(&self.policy);
    }

    /// Of the tier `basic`.
    pub fn limit_balance(&mut self, world: &mut World, balance: Amount) {
        let tier = Tier { balance, ..self.policy.passes.tiers()[0].clone() };
        self.policy.passes.set_tier(tier).unwrap();
        self.require_passes(world, true);
    }

    pub fn start(&self, world: &mut World) {
        let (liaison, links) = (Liaison::new(self.folder.book().unwrap()), BTreeMap::new());
        world.replace(
            REGISTRAR,
            Node { liaison, own_key: self.folder.entry().unwrap().link_key, links },
        );
        world.run_for(SETTLING_MS);
    }

    /// As from a backup. The directory does not list its new key yet.
    pub fn recover(&mut self, world: &mut World) {
        self.stop(world);
        self.folder.recover(Backup::MayLackChanges).unwrap();
        self.policy.registrar = Some(self.folder.entry().unwrap());
    }

    pub fn stop(&self, world: &mut World) {
        world.kill(REGISTRAR, Death::Crash);
        world.run_for(100);
    }

    pub fn give(&self, world: &mut World, phone: usize, tier: &str) {
        self.change(world, phone, PassChange { tier: Some(tier.into()), is_suspended: None });
    }

    pub fn suspend(&self, world: &mut World, phone: usize, is_suspended: bool) {
        self.change(world, phone, PassChange { tier: None, is_suspended: Some(is_suspended) });
    }

    fn change(&self, world: &mut World, phone: usize, change: PassChange) {
        let changes = [(key_of(world, phone), change)];
        self.folder.book().unwrap().put_passes(&changes, &self.policy.passes).unwrap();
        world.run_for(5 * LOOK_EVERY_MS);
    }

    pub fn pass(&self, world: &World, phone: usize) -> Option<IssuedPass> {
        self.folder.book().unwrap().pass(key_of(world, phone), &world.env.directory).ok()
    }
}
