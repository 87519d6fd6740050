//! What a relay tells support about one payment. It names no phone and no channel, and has no secret.

use serde::{Deserialize, Serialize};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::{Amount, Height, RelayId};

/// One replica's answer. Only a leader has more than `ended`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The relay may have receipts from before 0.7.0 that only another replica has.
    #[serde(default)]
    pub mates_may_know: bool,
    /// The leader's height. `None` from a replica that does not lead.
    pub height: Option<Height>,
    /// The network's, from a replica that leads.
    #[serde(default)]
    pub currency: Option<Currency>,
    /// The payer is this relay's phone.
    pub outgoing: Option<Sighting<Outgoing>>,
    /// The payee is.
    pub incoming: Option<Sighting<Incoming>>,
    /// From the relay's receipts, which outlast the records. One from before 0.7.0 has no sums.
    pub ended: Option<Ended<Option<Amount>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting<Stage> {
    pub stage: Stage,
    pub amount: Amount,
    pub cutoff: Height,
    pub expiry: Height,
    pub other_relay: RelayId,
    /// This relay's own phone is connected.
    pub is_online: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outgoing {
    /// The payer has yet to finish signing it.
    Offered,
    /// Saved, and the payee's relay has yet to take the notice.
    Unannounced,
    Held,
    Forwarded,
    Ended(Ended),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Incoming {
    Waiting,
    /// The payee has asked for it, and has yet to reveal.
    Claiming,
    /// The payee has revealed, and the payer's relay has yet to answer.
    Claimed,
    Delivered,
    Refunded,
    /// The payee could not read it, or did not want it.
    Declined,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended<Sum = Amount> {
    pub ending: Ending,
    pub height: Height,
    pub amount: Sum,
    /// Charged only if it was delivered.
    pub fee: Sum,
}

impl<Sum> Ended<Sum> {
    pub fn map_sums<New>(self, map: impl Fn(Sum) -> New) -> Ended<New> {
        let Self { ending, height, amount, fee } = self;
        Ended { ending, height, amount: map(amount), fee: map(fee) }
    }
}

/// Receipts store the variant's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Delivered,
    Refunded,
    RefundedInDoubt,
    NeverSaved,
}
