//! Standing between two parties.

use std::fmt::Debug;
use std::hash::Hash;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::tower::{FromTower, ToTower};
use tallyfern_wire::{ConnectionId, codec, frame};

use super::Env;
use crate::Party;

pub(crate) type Tap = Box<dyn FnMut(&mut Frame, &mut Env) -> Action>;

/// A frame as it leaves its sender, in the clear.
#[derive(Clone)]
pub struct Frame {
    pub from: Party,
    pub to: Party,
    /// The sender's end.
    pub connection: ConnectionId,
    /// It rides in the handshake, and goes to each replica.
    pub is_hello: bool,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Pass,
    /// The connection carries on, as if the sender had never said it.
    Drop,
    /// Later frames wait behind it.
    Delay(u64),
    /// The frame is lost, and the connection with it.
    Cut,
}

impl Frame {
    /// Choose `T` by `from` and `to`. A hello, or what does not decode, gives none.
    pub fn messages<T: DeserializeOwned>(&self) -> Vec<T> {
        if self.is_hello { Vec::new() } else { frame::messages(&self.bytes).unwrap_or_default() }
    }

    pub fn set_messages<T: Serialize>(&mut self, messages: &[T]) {
        self.bytes = messages.iter().flat_map(codec::encode).collect();
    }

    /// It trails a change by up to a second, and nothing waits for it.
    fn is_edition(&self) -> bool {
        match (self.from, self.to) {
            (Party::Replica(..), Party::Replica(..)) => {
                matches!(self.messages()[..], [ToPeer::Keep(_)])
            }
            (Party::Replica(..), Party::Tower(_)) => {
                matches!(self.messages()[..], [ToTower::Keep(_)])
            }
            _ => false,
        }
    }

    fn describe(&self) -> String {
        use Party::{Phone, Replica, Tower};
        match (self.from, self.to) {
            _ if self.is_hello => format!("{:?}", codec::decode::<Hello>(&self.bytes).ok()),
            (Phone(_), Replica(..)) => self.list::<ToRelay>(),
            (Replica(..), Phone(_)) => self.list::<ToPhone>(),
            (Replica(..), Replica(..)) => self.list::<ToPeer>(),
            (Phone(_) | Replica(..), Tower(_)) => self.list::<ToTower>(),
            (Tower(_), Phone(_) | Replica(..)) => self.list::<FromTower>(),
            _ => format!("{} bytes", self.bytes.len()),
        }
    }

    fn list<T: DeserializeOwned + Debug>(&self) -> String {
        const MAX_CHARS: usize = 330;
        let show = |message| format!("{message:?}").chars().take(MAX_CHARS).collect::<String>();
        self.messages::<T>().iter().map(show).collect::<Vec<_>>().join(" | ")
    }
}

impl Env {
    pub(super) fn intercept(&mut self, frame: &mut Frame) -> Action {
        (self.now_ms, frame.from, frame.to, &frame.bytes).hash(&mut self.digest);
        let is_repair = matches!((frame.from, frame.to), (Party::Tower(_), Party::Tower(_)));
        // Pings, pongs and bare handshakes are a byte at most.
        if !is_repair && !frame.is_edition() && frame.bytes.len() > 1 {
            self.links.last_sent_ms = self.now_ms;
            self.links.frames_sent += 1;
            if self.shape.trace {
                self.trace(frame.from, format_args!("> {:?}: {}", frame.to, frame.describe()));
            }
        }
        self.check_frame(frame);
        let mut taps = std::mem::take(&mut self.taps);
        let action = taps.iter_mut().map(|tap| tap(frame, self)).find(|&it| it != Action::Pass);
        self.taps.splice(..0, taps);
        if let Some(action) = action {
            self.trace(frame.from, format_args!("tap: {action:?}"));
            self.note_disturbance();
        }
        action.unwrap_or(Action::Pass)
    }
}
