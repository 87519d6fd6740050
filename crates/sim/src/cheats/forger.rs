//! A host that proposes whatever a test tells it to, and signs it properly.
//!
//! It takes one channel's updates away from the real relay, which still does all the rest.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_wire::channel::{Changes, Step};
use tallyfern_wire::envelope::{GatedReveal, Share};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ChannelStatus, ToPhone, ToRelay};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{Preimage, Tag};

use super::{edit, say};
use crate::{Action, Env, Frame, Party, World};

/// Clones share their state.
#[derive(Clone)]
pub struct Forger {
    host: Party,
    guest: Party,
    tag: Tag,
    state: Rc<RefCell<State>>,
}

pub struct State {
    pub channel: Channel,
    /// What the real relay last wanted to propose.
    pub intended: Option<Changes>,
    /// Sees each of the forger's steps before it leaves.
    pub spoil: fn(&mut Step),
    /// All that the phone has said.
    pub heard: Vec<ToRelay>,
    /// What the guest or its towers have given away.
    pub preimages: Vec<Preimage>,
    reveals: BTreeMap<u32, (GatedReveal, Vec<Option<Share>>)>,
}

impl Forger {
    /// For a relay with one replica, which is `host`.
    pub fn take_over(world: &mut World, host: Party, guest: Party, channel: Channel) -> Self {
        let tag = channel.terms().tag();
        let (heard, preimages, reveals) = Default::default();
        let state = State { channel, intended: None, spoil: |_| {}, heard, preimages, reveals };
        let forger = Self { host, guest, tag, state: Rc::new(RefCell::new(state)) };
        let tap = forger.clone();
        world.distrust(host);
        world.tap(move |frame, env| {
            tap.intercept(frame, env);
            Action::Pass
        });
        forger
    }

    pub fn state(&self) -> RefMut<'_, State> {
        self.state.borrow_mut()
    }

    /// # Panics
    /// If the changes do not add up, or an update is under way.
    pub fn propose(&self, env: &mut Env, changes: Changes) {
        let step = self.state().channel.propose(changes, None);
        self.send(env, step.expect("even a forgery must add up"));
    }

    fn send(&self, env: &mut Env, mut step: Step) {
        (self.state().spoil)(&mut step);
        match self.guest {
            Party::Phone(_) => say(env, self.host, self.guest, &ToPhone::Step(step.into())),
            _ => say(env, self.host, self.guest, &ToPeer::Step(self.tag, step.into())),
        };
    }

    fn intercept(&self, frame: &mut Frame, env: &mut Env) {
        let (ends, is_phone) = ((frame.from, frame.to), matches!(self.guest, Party::Phone(_)));
        let (told, heard) = (ends == (self.host, self.guest), ends == (self.guest, self.host));
        match frame.from {
            Party::Tower(tower) if frame.to == self.host => {
                frame.messages().into_iter().for_each(|answer| self.open_gate(tower, answer));
            }
            _ if is_phone && told => edit(frame, |all| all.retain_mut(|it| self.tell_phone(it))),
            _ if is_phone && heard => edit(frame, |all| all.retain(|it| self.hear_phone(env, it))),
            _ if told || heard => edit(frame, |all| {
                all.retain(|message| match message {
                    ToPeer::Step(_, step) if told => self.withhold(step),
                    ToPeer::Step(_, step) => self.receive(env, step),
                    _ => true,
                });
            }),
            _ => {}
        }
    }

    /// This and the next three tell whether the message goes on its way.
    fn tell_phone(&self, message: &mut ToPhone) -> bool {
        match message {
            ToPhone::Step(step) | ToPhone::Draft(step) => return self.withhold(step),
            ToPhone::Closing => return false,
            ToPhone::Welcome(status) => {
                *status = ChannelStatus::Open(self.state().channel.state().number);
            }
            _ => {}
        }
        true
    }

    fn hear_phone(&self, env: &mut Env, message: &ToRelay) -> bool {
        self.state().heard.push(message.clone());
        match message {
            ToRelay::Step(step) => return self.receive(env, step),
            ToRelay::Reveal(preimages) => self.state().preimages.extend(preimages),
            ToRelay::Upload(upload) => {
                let shares = vec![None; upload.envelope.keys.len()];
                let gate = upload.reveal.clone().map(|reveal| (upload.request, (reveal, shares)));
                self.state().reveals.extend(gate);
            }
            _ => {}
        }
        true
    }

    fn withhold(&self, step: &Step) -> bool {
        self.state().intended.clone_from(&step.changes);
        false
    }

    fn receive(&self, env: &mut Env, step: &Step) -> bool {
        let progress = self.state().channel.receive(step.clone(), |_| Ok(()));
        progress.ok().and_then(|it| it.reply).into_iter().for_each(|reply| self.send(env, reply));
        false
    }

    /// Also tries each share in every place.
    fn open_gate(&self, tower: u16, answer: FromTower) {
        let State { reveals, preimages, .. } = &mut *self.state();
        let Some((reveal, shares)) = reveals.get_mut(&answer.request.number) else { return };
        let (size, share) = (shares.len(), answer.share);
        shares[usize::from(tower) % size] = share;
        preimages.extend(
            reveal.open(shares).or_else(|| reveal.open(&vec![share; size])).iter().flatten(),
        );
    }
}
