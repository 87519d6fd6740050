//! A wallet's money, by what can be done with it.

use serde::Serialize;
use tallyfern_wire::{Amount, Height};

use crate::records::status::Status;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holdings {
    pub status: Status,
    /// A restore has yet to learn what the old channel is worth, and the sums leave that out.
    pub incomplete: bool,
    pub spendable: Amount,
    pub sending: Amount,
    pub pending: Amount,
    /// Taken on tickets or in bound notes, and yet to arrive. It is no part of the total.
    pub accepted: Amount,
    /// Likewise, in open notes.
    pub unconfirmed: Amount,
    /// Locked in notes that are not known to be spent, with their fees.
    pub purse: Amount,
    pub withdrawing: Amount,
    pub closing: Amount,
    /// The part of `closing` that waits for a relay to close a channel from before a restore.
    pub stuck: Amount,
    pub on_chain: Amount,
    /// Once that relay is summoned: the block from which a sync takes the channel without it.
    pub exit_height: Option<Height>,
}

impl Holdings {
    /// All that is not on its way out. The history's lines add up to it.
    pub fn total(&self) -> Amount {
        self.spendable + self.purse + self.pending + self.closing + self.on_chain
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Balance {
    /// What a new payment can use.
    pub spendable: Amount,
    /// Payments that are queued or held, with their fees, until their money is back.
    pub sending: Amount,
    /// Likewise, for notes that are not known to be spent.
    pub purse: Amount,
    /// Claimed, but not yet known to be delivered.
    pub pending: Amount,
    /// What the last complete commitment pays this phone, while the channel is open.
    pub channel: Amount,
    /// Coins that are not in the channel: payouts of closes, and deposits on their way.
    pub on_chain: Amount,
    /// In channels from before a restore, which only their relay can close or give the state of.
    pub stuck: Amount,
}
