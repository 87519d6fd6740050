//! What a relay tells support about the customer whose code it is given. It names no other party.

mod explanation;
mod search;

use serde::{Deserialize, Serialize};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::pass::{Allowance, Barrier, Tier};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, Height, Reference, RelayId};

pub use self::explanation::{Explanation, Section};
pub use self::search::{Case, CaseFinding};
use crate::{Incoming, Outgoing, Tally};

/// One replica's answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CodeAnswer {
    Found(Box<Customer>),
    /// The code is right, and this replica does not lead a relay that serves.
    NotServing,
    Unknown,
    /// The replica has had too many unknown codes in the last minute.
    TooManyGuesses,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Customer {
    pub relay: RelayId,
    pub height: Height,
    pub block_ms: u64,
    pub currency: Option<Currency>,
    pub is_online: bool,
    /// The open one first, and then those that are closing.
    pub channels: Vec<CustomersChannel>,
    pub pass: Option<(Tier, Allowance)>,
    pub incoming: Listed<Incoming>,
    pub outgoing: Listed<Outgoing>,
    /// They are not among `outgoing`, where a purse would hide her payments.
    #[serde(default)]
    pub unspent_notes: Tally,
    /// Latest first.
    pub setbacks: Vec<Setback>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustomersChannel {
    pub stage: ChannelStage,
    /// Without her held payments.
    pub balance: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChannelStage {
    Opening,
    Open,
    Splicing,
    Closing,
    /// Her balance has become a plain coin, and the relay has signed no channel with her since.
    PaidOut,
}

/// The first few of `count`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed<Stage> {
    pub count: usize,
    pub payments: Vec<ListedPayment<Stage>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedPayment<Stage> {
    pub reference: Reference,
    pub amount: Amount,
    pub cutoff: Height,
    pub stage: Stage,
    /// It lies in her purse, and has no payee yet. Only a relay of 0.9.0 lists those.
    pub is_unspent_note: bool,
}

/// Money that did not go where it was sent. Relays store these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setback {
    pub height: Height,
    pub amount: Amount,
    pub reference: Option<Reference>,
    pub cause: SetbackCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SetbackCause {
    /// Her payment.
    Rejected(Rejection),
    /// Her payment, by its payee's relay.
    TurnedBack,
    /// A payment to her.
    Barred(Barrier),
    /// A payment to her passed its cutoff.
    Uncollected,
    DepositBarred(Barrier),
}
