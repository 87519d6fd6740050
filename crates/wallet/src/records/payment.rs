//! The stored record of one payment, sent or received.

use serde::{Deserialize, Serialize};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::upgrade::{self, Format, Layout};

use crate::invariants::{Broken, holds};
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::outgoing::Outgoing;

const PAYMENT: Format = Format::new(&[
    (3, Layout::Of062),
    (4, Layout::Of070),
    (5, Layout::Of080),
    (6, Layout::Of090),
    (7, Layout::Current),
]);
/// The field that version 2 added at the end of both directions, empty.
const ADDED_SINCE_VERSION_1: [u8; 1] = [0];
/// The one that version 3 added at the end of an incoming payment.
const ADDED_SINCE_VERSION_2: [u8; 1] = [0];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// The wallet's own count, from 0.
    pub number: u64,
    pub(crate) open: bool,
    pub direction: Direction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Outgoing(Box<Outgoing>),
    Incoming(Incoming),
}

impl Payment {
    /// Whether `Wallet::load` needs it. The others are history.
    pub fn is_open(&self) -> bool {
        self.open
    }

    /// The caller's id of a payment that this wallet made.
    pub fn order_id(&self) -> Option<u64> {
        match &self.direction {
            Direction::Outgoing(outgoing) => Some(outgoing.id),
            Direction::Incoming(_) => None,
        }
    }

    pub fn outgoing(&self) -> Option<&Outgoing> {
        if let Direction::Outgoing(sent) = &self.direction { Some(sent) } else { None }
    }

    pub fn incoming(&self) -> Option<&Incoming> {
        if let Direction::Incoming(got) = &self.direction { Some(got) } else { None }
    }

    /// See [`Outgoing::is_unspent_note`].
    pub fn is_unspent_note(&self) -> bool {
        self.outgoing().is_some_and(Outgoing::is_unspent_note)
    }

    pub(crate) fn check(&self) -> Result<(), Broken> {
        match &self.direction {
            Direction::Outgoing(sent) => {
                holds(
                    self.open || !sent.is_undecided(),
                    "a payment finishes only once it is decided",
                )?;
                sent.check()
            }
            Direction::Incoming(got) => {
                let is_pending = got.stage == IncomingStage::Pending;
                holds(self.open || !is_pending, "no payment finishes while it is pending")?;
                got.check()
            }
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        PAYMENT.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [1, fields @ ..] => Self::decode_version_2(&[fields, &ADDED_SINCE_VERSION_1].concat()),
            [2, fields @ ..] => Self::decode_version_2(fields),
            _ => PAYMENT.decode(bytes),
        }
    }

    /// An outgoing payment is whole as it is.
    fn decode_version_2(fields: &[u8]) -> Result<Self, DecodeError> {
        upgrade::decode(fields)
            .or_else(|_| upgrade::decode(&[fields, &ADDED_SINCE_VERSION_2].concat()))
    }
}
