//! What a payee is asked before its preimages go into a claim (R4).

use bitcoin::Transaction;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::{Amount, Height, Preimage, StateNumber};

/// An unspent claim lock of the very state that rebuilds the published commitment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StandingLock {
    pub lock: ClaimLock,
    pub state: StateNumber,
    /// In all the locks of that state, whose claims leave together.
    pub batch: usize,
    /// The block that has the commitment.
    pub published: Height,
    /// The last block in which the host cannot time it out.
    pub deadline: Height,
    /// What its claim must pay for the next block, as things stand.
    pub going_fee: Amount,
    /// What its claim must pay now, to confirm within the chain assumption.
    pub deadline_fee: Amount,
    /// The most that its claim can pay. A second stage has only its prepaid fee.
    pub funds: Amount,
    /// In a flood, a child for each success in the host's commitment. It shows no preimage, and the
    /// chain takes it only if it has that success already.
    pub raises: Vec<Transaction>,
    /// For each such success, a child that no block can hold. Its refusal tells whether the chain
    /// has that success.
    pub probes: Vec<Transaction>,
}

/// All the preimages of one lock, in order.
pub struct Opening {
    pub preimages: Vec<Preimage>,
    /// No tower will raise the bid, and the phone may sleep at any moment.
    pub is_alone: bool,
}

pub(super) type Opener<'a> = &'a dyn Fn(&StandingLock) -> Option<Opening>;
