//! Dishonest parties, made of taps and actors around the real ones, which have no switches.

mod colluder;
mod forger;
mod mirrors;
mod thief;
mod towers;
mod tricks;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_channel::Channel;
use tallyfern_wire::codec;
use tallyfern_wire::docket::DocketPage;
use tallyfern_wire::phone::{Hello, Offer, ToPhone, ToRelay};

pub use colluder::Colluder;
pub use forger::Forger;
pub use mirrors::mirror_with;
pub use thief::{Job, Miner, Thief};
pub use towers::TowerLie;
pub use tricks::Trick;

use crate::{Action, Env, Frame, Party, World};

/// Lets `change` alter, add and remove the frame's messages.
pub fn edit<T: Serialize + DeserializeOwned>(frame: &mut Frame, change: impl FnOnce(&mut Vec<T>)) {
    let mut messages = frame.messages();
    if !messages.is_empty() {
        change(&mut messages);
        frame.set_messages(&messages);
    }
}

/// Does nothing to a frame that is no phone's hello.
pub fn edit_hello(frame: &mut Frame, change: impl FnOnce(&mut Hello)) {
    if let Some(mut hello) = frame.is_hello.then(|| codec::decode(&frame.bytes).ok()).flatten() {
        change(&mut hello);
        frame.bytes = codec::encode(&hello);
    }
}

/// Sends `message` in `from`'s name. Tells whether the two had a connection.
pub fn say<T: Serialize>(env: &mut Env, from: Party, to: Party, message: &T) -> bool {
    let connection = env.connection(from, to);
    connection.inspect(|&connection| env.inject(connection, codec::encode(message))).is_some()
}

impl World {
    /// Lets `change` at the messages of each frame from `from` to `to`.
    pub fn rewrite<T: Serialize + DeserializeOwned>(
        &mut self,
        (from, to): (Party, Party),
        mut change: impl FnMut(&mut Vec<T>) + 'static,
    ) {
        self.tap(move |frame, _| {
            if (frame.from, frame.to) == (from, to) {
                edit(frame, &mut change);
            }
            Action::Pass
        });
    }

    /// The relay passes no verdict on to the phone, and files none of the dockets that wait for one.
    pub fn withhold_verdicts(&mut self, ends: (Party, Party)) {
        self.rewrite(ends, |all| all.retain(|it| !matches!(it, ToPhone::Verdict(..))));
        self.withhold_dockets(ends);
    }

    /// The relay still carries those that the phone sends once it has their verdicts.
    pub fn withhold_dockets(&mut self, (relay, phone): (Party, Party)) {
        let is_gated = |it: &ToRelay| matches!(it, ToRelay::Docket(it) if matches!(it.page, DocketPage::Gated(_)));
        self.rewrite((phone, relay), move |all| all.retain(|it| !is_gated(it)));
    }

    /// Lets `change` at each offer that the phone makes, in a hello or after it.
    pub fn rewrite_offers(&mut self, phone: usize, mut change: impl FnMut(&mut Offer) + 'static) {
        self.tap(move |frame, _| {
            if frame.from == Party::Phone(phone) && frame.to.relay().is_some() {
                edit_hello(frame, |it| it.offers.iter_mut().for_each(|it| change(&mut it.offer)));
                edit(frame, |all| {
                    for message in all {
                        if let ToRelay::Offer(offer) = message {
                            change(offer);
                        }
                    }
                });
            }
            Action::Pass
        });
    }

    /// The relay's side of a phone's channel, as it has stored it.
    pub fn hosted_channel(&self, phone: usize) -> Channel {
        let tag = self.wallet(phone).channel().expect("the phone has a channel").terms().tag();
        let store = &self.env.relay_stores[usize::from(self.env.shape.relay_of(phone))];
        store.channel(tag).expect("its relay has it too").channel
    }
}
