//! Claim records for state 1 that take two towers to open.

use tallyfern_wire::Height;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::envelope::Record;
use tallyfern_wire::gate::{Binding, GatedClaim, Slot, Term};
use tallyfern_wire::stamp::RecordHash;

use super::phone::Channel;

/// The lock stands for 89 blocks after its commitment's.
pub const TERM: Term = Term { timeout: 1, window: 90 };

pub fn binding(channel: &Channel) -> Binding {
    let slot = Slot { stamp_key: channel.uploader(0).stamp_key.public(), state: 1 };
    Binding { slot, before: RecordHash::START }
}

pub fn gate(channel: &Channel, record: Record, towers: impl Iterator<Item = usize>) -> Record {
    let pairs: Vec<_> = towers.map(|tower| channel.uploader(tower).pair_key).collect();
    Record {
        bytes: GatedClaim::seal(Secret([1; 32]), record.bytes, (binding(channel), TERM), &pairs),
        ..record
    }
}

pub fn gated(channel: &Channel) -> Record {
    gate(channel, channel.claim(1, Height::MAX), 0..3)
}
