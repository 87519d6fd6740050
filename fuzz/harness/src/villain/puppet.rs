//! A channel that the villain has taken from its node's logic. It signs whatever it is offered.

use std::collections::BTreeMap;

use tallyfern_channel::closing::{Closing, HoldChoice};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{Channel, LiveState};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Lock, Side, Step};
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Preimage, codec};

use super::Villain;
use crate::dice::Dice;
use crate::forge::Forge;
use crate::world::{DIRECTORY, Route, Who, World, relay_of};

pub(super) struct Puppet {
    pub owner: Who,
    other: Who,
    pub channel: Channel,
    /// Every state that it could once publish, oldest first.
    pub states: Vec<LiveState>,
    published: Option<LiveState>,
}

impl Puppet {
    fn say(&self, world: &mut World, step: Step) {
        let (step, tag) = (Box::new(step), self.channel.terms().tag());
        let Self { owner, other, .. } = *self;
        match (owner, other) {
            (Who::Phone(_), _) => Villain::say(world, owner, other, &ToRelay::Step(step)),
            (_, Who::Phone(_)) => Villain::say(world, owner, other, &ToPhone::Step(step)),
            _ => Villain::say(world, owner, other, &ToPeer::Step(tag, step)),
        }
    }

    /// As a phone's host. It withdraws its last draft, whatever the phone has signed.
    fn draft(&mut self, world: &mut World, changes: Changes) -> Option<()> {
        let hash_ahead = self.channel.withdraw_draft().map(|(_, hash)| hash);
        let step = self.channel.draft(changes, hash_ahead).ok()?;
        Villain::say(world, self.owner, self.other, &ToPhone::Draft(Box::new(step)));
        Some(())
    }

    /// The same with no signatures on the claim locks' spends, which may or may not follow.
    fn draft_blank(&mut self, world: &mut World, changes: Changes, backs: bool) -> Option<()> {
        let hash_ahead = self.channel.withdraw_draft().map(|(_, hash)| hash);
        self.channel.plan_blank_draft(changes, hash_ahead).ok()?;
        let step = self.channel.sign_draft();
        backs.then(|| self.channel.back_draft());
        Villain::say(world, self.owner, self.other, &ToPhone::Draft(Box::new(step)));
        Some(())
    }

    /// As a phone. It takes back what it has signed, or promises a hash that it may not keep to.
    fn unsettle_draft(&self, world: &mut World, forge: &Forge, dice: &mut Dice) -> Option<()> {
        let (next, hash) = self.channel.hash_ahead();
        let state = next.saturating_sub(dice.of([1, 0, 2]));
        let message = match dice.below(4) {
            0 => ToRelay::Refuse(state),
            1 => ToRelay::CancelClaims(state),
            2 => ToRelay::HashAhead(next, hash),
            _ => ToRelay::HashAhead(state + 1, forge.value(dice)?),
        };
        Villain::say(world, self.owner, self.other, &message);
        Some(())
    }

    /// Proposes as a host, and wishes as a trunk's guest.
    fn ask_for(&mut self, world: &mut World, changes: Changes) -> Option<()> {
        if self.channel.side() == Side::Host {
            let step = self.channel.propose(changes, None).ok()?;
            self.say(world, step);
        } else if let Who::Relay(_) = self.owner {
            let wishes = (changes.added.into_iter().map(Wish::Add))
                .chain(changes.settled.into_iter().map(Wish::Settle))
                .chain(changes.returned.into_iter().map(Wish::Return))
                .chain(changes.repaid.into_iter().map(Wish::Repay));
            for wish in wishes {
                let wish = ToPeer::Wish(self.channel.terms().tag(), wish);
                Villain::say(world, self.owner, self.other, &wish);
            }
        }
        Some(())
    }
}

impl Villain {
    /// Takes over `owner`'s channel with the party that `choice` picks.
    pub fn seize(&mut self, world: &World, owner: Who, choice: usize) -> Option<()> {
        let (other, channel) = match owner {
            Who::Phone(id) => (Who::Relay(relay_of(id)), world.wallets[id].channel()?.clone()),
            Who::Relay(id) => world.disks.relay_channels(id).into_iter().cycle().nth(choice)?,
            Who::Tower(_) => return None,
        };
        if !self.puppets.iter().any(|it| (it.owner, it.other) == (owner, other)) {
            let states = vec![channel.publishable().clone()];
            self.puppets.push(Puppet { owner, other, channel, states, published: None });
        }
        Some(())
    }

    pub(super) fn puppet(&mut self, route: Route) -> Option<&mut Puppet> {
        self.puppets.iter_mut().find(|it| (it.owner, it.other) == (route.from, route.to))
    }

    pub(super) fn sign(&mut self, world: &mut World, route: Route, step: Step) -> bool {
        let Some(puppet) = self.puppet(route) else { return false };
        let Ok(progress) = puppet.channel.receive(step, |_| Ok(())) else { return true };
        progress.reply.into_iter().for_each(|reply| puppet.say(world, reply));
        if progress.completed.is_some() {
            puppet.states.push(puppet.channel.publishable().clone());
            let hashes: Vec<_> = puppet.channel.state().claimed_hashes().copied().collect();
            let known = hashes.iter().filter_map(|hash| Some(self.secrets.get(hash)?.0));
            if matches!(route.from, Who::Phone(_)) && !hashes.is_empty() {
                world.network.send(route, codec::encode(&ToRelay::Reveal(known.collect())));
            }
        }
        true
    }

    pub(super) fn lock(&mut self, world: &mut World, route: Route, face: Face) -> Option<()> {
        let (puppet, Face { hash, amount, expiry }) = (self.puppet(route)?, face);
        let added = vec![Lock { hash, amount, expiry, offered_by: puppet.channel.side() }];
        puppet.ask_for(world, Changes { added, ..Changes::default() })
    }

    /// An update that the channel's own rules may well allow, whatever the payments say.
    pub(crate) fn propose(&mut self, world: &mut World, dice: &mut Dice) -> Option<()> {
        let at = dice.below(self.puppets.len());
        let (forge, puppet) = (&self.forge, self.puppets.get_mut(at)?);
        if let Who::Phone(_) = puppet.owner {
            return puppet.unsettle_draft(world, forge, dice);
        }
        let (state, mut changes) = (puppet.channel.state(), Changes::default());
        if !state.claims.is_empty() {
            changes.claim_end = Some(dice.of([ClaimEnd::Settled, ClaimEnd::Cancelled]));
        }
        for _ in 0..dice.of([1, 1, 2, 0, 4]) {
            let Face { hash, amount, expiry } = forge.value(dice)?;
            let (timeout, offered_by) =
                (DIRECTORY.margins.claim_timeout(expiry), dice.of([Side::Guest, Side::Host]));
            let window = DIRECTORY.margins.window();
            match dice.below(8) {
                0 => changes.added.push(Lock { hash, amount, expiry, offered_by }),
                1 => {
                    let amount = amount.saturating_add(world.wallets[0].fee(amount));
                    changes.added.push(Lock { hash, amount, expiry, offered_by });
                }
                2 => changes.returned.extend(dice.recent(&state.locks).map(|lock| lock.hash)),
                3 => {
                    let own = dice.recent(&state.locks).and_then(|it| self.secrets.get(&it.hash));
                    changes.settled.extend(own.map(|it| it.0).or(forge.value::<Preimage>(dice)));
                }
                4 | 5 => changes.claims.push(ClaimLock {
                    hashes: vec![hash],
                    amount,
                    timeout,
                    window,
                    is_waivable: false,
                }),
                6 => changes.claims.extend(forge.value::<ClaimLock>(dice)),
                _ => changes.repaid.push(forge.value(dice)?),
            }
        }
        match puppet.other {
            Who::Phone(_) if !changes.claims.is_empty() && dice.one_in(3) => {
                puppet.draft_blank(world, changes, dice.one_in(2))
            }
            Who::Phone(_) if dice.one_in(2) => puppet.draft(world, changes),
            _ => puppet.ask_for(world, changes),
        }
    }

    /// Any state that a puppet has had, revoked or not.
    pub(crate) fn publish(&mut self, dice: &mut Dice) -> Option<()> {
        let at = dice.below(self.puppets.len());
        let puppet = self.puppets.get_mut(at).filter(|it| it.published.is_none())?;
        puppet.published = dice.recent(&puppet.states).cloned();
        Some(())
    }

    /// Takes what it can from each commitment that it has published.
    pub(crate) fn pursue(&self, world: &mut World) {
        for Puppet { channel, published, .. } in &self.puppets {
            let Some(live) = published else { continue };
            let closing = Closing {
                terms: channel.terms(),
                side: channel.side(),
                key: channel.keys().signer(),
                live: std::slice::from_ref(live),
                publish: true,
                may_be_behind: false,
                their_secret: &|_| None,
                preimage: &|hash| Some(self.secrets.get(hash)?.0),
                hold: &|_| HoldChoice::Take,
            };
            let (mut spends, tip) = (BTreeMap::new(), world.height());
            let packages = loop {
                let known = spends.len();
                let view = ChainView { spends: &spends, tip, fee_rate: 1, fee_coin: None };
                let resolution = closing.resolve(view);
                for outpoint in resolution.watch {
                    if let OutputStatus::Spent(spend) = world.disks.ledger.output(outpoint) {
                        spends.insert(outpoint, spend);
                    }
                }
                if spends.len() == known {
                    break resolution.packages;
                }
            };
            world.broadcast(packages);
        }
    }
}
