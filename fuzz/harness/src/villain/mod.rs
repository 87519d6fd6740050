//! Whoever controls some of the nodes. Their real logic runs on, so that talks get far; the villain
//! alters, drops and adds to what they send, and signs with their keys.

mod lures;
mod puppet;
mod standing;
mod towers;

use std::collections::{BTreeMap, BTreeSet};

pub use lures::Lure;
use puppet::Puppet;
use tallyfern_tower::{FromMate, ToMate};
use tallyfern_wire::envelope::Finding;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Hello, Release, ToPhone, ToRelay, Verdict};
use tallyfern_wire::tower::{FromTower, Greeting, ToTower};
use tallyfern_wire::{Height, PaymentHash, Preimage, RefundToken, codec};

use crate::dice::Dice;
use crate::forge::{Forge, Language};
use crate::world::{Network, Packet, Payload, Route, Who, World};

#[derive(Default)]
pub struct Villain {
    pub(crate) forge: Forge,
    /// The first bytes, and so the variants, of the messages that its nodes never send.
    muted: BTreeSet<u8>,
    /// What its nodes have sent, message by message.
    said: Vec<(Route, Vec<u8>)>,
    puppets: Vec<Puppet>,
    secrets: BTreeMap<PaymentHash, (Preimage, Release)>,
    lures: Vec<Lure>,
    /// What its tower attests, in place of the truth.
    pub lie: Option<(Height, Finding)>,
    pub withholds_shares: bool,
    /// With this, its relay calls every claimed payment refunded.
    pub refund_token: Option<RefundToken>,
}

fn language(network: &Network, route: Route) -> Language {
    match (route.from, route.to) {
        (Who::Tower(_), Who::Tower(_)) if network.is_dialled(route) => Language::of::<ToMate>(),
        (Who::Tower(_), Who::Tower(_)) => Language::of::<FromMate>(),
        (Who::Tower(_), Who::Relay(_)) if network.awaits_greeting(route) => {
            Language::of::<Greeting>()
        }
        (Who::Tower(_), _) => Language::of::<FromTower>(),
        (_, Who::Tower(_)) => Language::of::<ToTower>(),
        (Who::Relay(_), Who::Relay(_)) => Language::of::<ToPeer>(),
        (_, Who::Relay(_)) => Language::of::<ToRelay>(),
        (_, Who::Phone(_)) => Language::of::<ToPhone>(),
    }
}

impl Villain {
    pub(crate) fn knowing(forge: Forge) -> Self {
        Self { forge, ..Self::default() }
    }

    /// Sees each packet just before it arrives.
    pub(crate) fn intercept(&mut self, world: &mut World, packet: &mut Packet) {
        let route = packet.route;
        let is_own = |who| world.villains.contains(&who);
        let (sent, heard) = (is_own(route.from), is_own(route.to));
        let (Payload::Frame(frame), true) = (&mut packet.payload, sent || heard) else { return };
        let messages = self.forge.learn(language(&world.network, route), frame);
        let unreadable = frame.split_off(messages.iter().map(Vec::len).sum());
        frame.clear();
        for message in messages {
            if sent {
                self.said.push((route, message.clone()));
            }
            let is_muted = sent && self.muted.contains(&message[0]);
            let is_taken = heard && !is_muted && self.answer(world, route, &message);
            if !is_muted && !is_taken {
                frame.extend(message);
            }
        }
        frame.extend(unreadable);
    }

    /// Tells whether the real logic is not to hear it.
    fn answer(&mut self, world: &mut World, route: Route, message: &[u8]) -> bool {
        match (route.from, route.to) {
            (Who::Relay(_), Who::Phone(_)) => match codec::decode(message) {
                Ok(ToPhone::Step(step) | ToPhone::Draft(step)) => {
                    self.sign(world, route.back(), *step)
                }
                Ok(ToPhone::Letter(letter)) => self.release(world, route.back(), &letter),
                // The wallet has missed its puppet's states, and would repeat its offer for ever.
                Ok(ToPhone::LookAgain(_)) => self.puppet(route.back()).is_some(),
                _ => false,
            },
            (Who::Phone(_), Who::Relay(_)) => match codec::decode(message) {
                Ok(ToRelay::Step(step)) => self.sign(world, route.back(), *step),
                _ => false,
            },
            (Who::Relay(_), Who::Relay(_)) => match codec::decode(message) {
                Ok(ToPeer::Step(_, step)) => self.sign(world, route.back(), *step),
                Ok(ToPeer::Claimed(preimage)) => self.refund_token.is_some_and(|token| {
                    let verdict = ToPeer::Verdict(preimage.hash(), Verdict::Refunded(token));
                    world.network.send(route.back(), codec::encode(&verdict));
                    true
                }),
                Ok(ToPeer::Release(Release { hash, .. })) => {
                    self.forward(world, route.back(), hash)
                }
                _ => false,
            },
            (Who::Relay(_) | Who::Phone(_), Who::Tower(_)) => {
                codec::decode(message).is_ok_and(|asked| self.attest(world, route.back(), asked))
            }
            _ => false,
        }
    }

    /// For all messages of `example`'s variant.
    pub fn toggle_mute(&mut self, example: &impl serde::Serialize) {
        let variant = codec::encode(example)[0];
        if !self.muted.remove(&variant) {
            self.muted.insert(variant);
        }
    }

    pub(crate) fn mute_recent(&mut self, dice: &mut Dice) -> Option<()> {
        let variant = *dice.recent(&self.said)?.1.first()?;
        self.toggle_mute(&variant);
        Some(())
    }

    /// One of its connections, and mostly one that carries a channel.
    pub(crate) fn route(world: &World, dice: &mut Dice) -> Option<Route> {
        let all = world.villains.iter().flat_map(|&who| world.network.routes(who));
        let mut routes: Vec<_> = all.collect();
        if !dice.one_in(4) {
            routes.retain(|route| !matches!(route.to, Who::Tower(_)));
        }
        routes.get(dice.below(routes.len())).copied()
    }

    pub(crate) fn invent(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let route = Self::route(world, dice)?;
        let message = self.forge.invent(language(&world.network, route), dice)?;
        world.network.send(route, message);
        Some(())
    }

    /// Says something again on today's connection, as it was or altered.
    pub(crate) fn repeat(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let (old, mut message) = dice.recent(&self.said)?.clone();
        let route = world.network.routes(old.from).filter(|it| it.to == old.to).last()?;
        if !dice.one_in(3) {
            self.alter(language(&world.network, route), &mut message, dice);
        }
        world.network.send(route, message);
        Some(())
    }

    /// Changes the next packet that one of its nodes has on its way.
    pub(crate) fn tamper(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let network = &mut world.network;
        let at = network.queue.iter().position(|it| world.villains.contains(&it.route.from))?;
        let language = language(network, network.queue[at].route);
        match &mut network.queue[at].payload {
            Payload::Hello(_, hello) => self.alter(Language::of::<Hello>(), hello, dice),
            Payload::Frame(frame) => {
                let mut messages = self.forge.learn(language, frame);
                let at = dice.below(messages.len());
                let message = messages.get_mut(at)?;
                match dice.below(8) {
                    0 => message.clear(),
                    1 => *message = message.repeat(2),
                    2 => messages.swap(0, at),
                    3 => dice.damage(message),
                    _ => self.alter(language, message, dice),
                }
                *frame = messages.concat();
            }
            Payload::Closed => {}
        }
        Some(())
    }

    fn alter(&self, language: Language, message: &mut Vec<u8>, dice: &mut Dice) {
        match self.forge.alter(language, message, dice) {
            Some(altered) => *message = altered,
            None => dice.damage(message),
        }
    }

    /// Sends on the newest connection between the two, if there is one.
    pub fn say(world: &mut World, from: Who, to: Who, message: &impl serde::Serialize) {
        let route = world.network.routes(from).filter(|route| route.to == to).last();
        route.into_iter().for_each(|route| world.network.send(route, codec::encode(message)));
    }
}
