//! What the run learns of the phones, summed over shards and processes.

use std::collections::BTreeSet;
use std::iter::Sum;

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

use super::packets::PacketCounts;
use crate::script::Phone;

/// What open payments have in common. Millions share a few of these.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Deadline {
    pub expiry: Height,
    pub payer_closed: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    /// Grows with each wallet event that moves a payment or a channel on.
    pub progress: u64,
    pub opened: u32,
    /// Phones with a payment, an update, a tower record or a close still to finish.
    pub unfinished: u32,
    /// One of those phones, in words.
    pub example: Option<String>,
    /// Those whose payer has not seen the outcome. The next three describe them.
    pub payments: u64,
    pub unsaved: u64,
    pub deadlines: BTreeSet<Deadline>,
    /// Of the payments that are not past their cutoff. A phone may be named twice.
    pub payees: Vec<Phone>,
    /// A recent complaint of a wallet.
    pub trouble: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    /// On the phones' links to relays and towers, since the fleet started.
    pub bytes: u64,
    /// The rest counts from the last tally.
    pub troubles: u64,
    pub script_lags_ms: Vec<f32>,
    /// How late the emulated links moved a sample of frames or packets.
    pub link_lags_ms: Vec<f32>,
    pub packets: PacketCounts,
}

/// Counts that cost nothing to ask for, even while a script plays.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub opened: u64,
    pub saved: u64,
    pub received: u64,
    /// Delivered, refunded or rejected, as the payers have seen.
    pub decided: u64,
    pub awake: u64,
    /// The most by which a step of the phones was late, since the last pulse.
    pub lag_ms: f32,
}

impl Sum for Survey {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.progress += part.progress;
            sum.opened += part.opened;
            sum.unfinished += part.unfinished;
            sum.payments += part.payments;
            sum.unsaved += part.unsaved;
            sum.deadlines.extend(part.deadlines);
            sum.payees.extend(part.payees);
            sum.example = sum.example.or(part.example);
            sum.trouble = sum.trouble.or(part.trouble);
        }
        sum
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.bytes += part.bytes;
            sum.troubles += part.troubles;
            sum.packets += part.packets;
            sum.script_lags_ms.extend(part.script_lags_ms);
            sum.link_lags_ms.extend(part.link_lags_ms);
        }
        sum
    }
}

impl Sum for Pulse {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            opened: sum.opened + part.opened,
            saved: sum.saved + part.saved,
            received: sum.received + part.received,
            decided: sum.decided + part.decided,
            awake: sum.awake + part.awake,
            lag_ms: sum.lag_ms.max(part.lag_ms),
        })
    }
}
