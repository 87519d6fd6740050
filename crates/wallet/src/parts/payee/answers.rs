//! What one session has said of claims. The relay hears each thing once.

use std::collections::BTreeSet;

use tallyfern_wire::{PaymentHash, StateNumber};

use crate::invariants::{Broken, holds};

#[derive(Default)]
pub(crate) struct ClaimAnswers {
    /// The state whose claim locks this session has cancelled, or opened for the relay.
    answered: Option<StateNumber>,
    /// The state whose claim locks this session has left receipts for.
    receipted: Option<StateNumber>,
    /// The payments in ended channels that this session has left receipts for.
    vouched: BTreeSet<PaymentHash>,
    /// The refunded payments that this session has offered to hand back.
    handed_back: BTreeSet<PaymentHash>,
}

impl ClaimAnswers {
    pub fn has_answered(&self, state: StateNumber) -> bool {
        self.answered == Some(state)
    }

    pub fn answer(&mut self, state: StateNumber) {
        self.answered = Some(state);
    }

    /// A relay proposes the next state only once it has the phone's answer to the last one's claims.
    pub fn on_proposal(&mut self, state: StateNumber) {
        self.answered = state.checked_sub(1);
    }

    pub fn has_receipted(&self, state: StateNumber) -> bool {
        self.receipted == Some(state)
    }

    pub fn receipt(&mut self, state: StateNumber) {
        self.receipted = Some(state);
    }

    /// Tells whether this is the first time.
    pub fn vouch(&mut self, hash: PaymentHash) -> bool {
        self.vouched.insert(hash)
    }

    /// Tells whether this is the first time.
    pub fn hand_back(&mut self, hash: PaymentHash) -> bool {
        self.handed_back.insert(hash)
    }

    /// The spliced channel counts its states afresh.
    pub fn switch_channel(&mut self) {
        (self.answered, self.receipted) = (None, None);
    }

    pub fn check(&self, current: StateNumber) -> Result<(), Broken> {
        holds(self.receipted <= Some(current), "no receipt is for the claims of a state to come")
    }
}
