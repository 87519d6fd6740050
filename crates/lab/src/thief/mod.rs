//! A cheater who publishes revoked states, and takes every output as soon as the chain allows.

mod gang;
mod loot;

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::closing::{Closing, HoldChoice, Resolution};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{LiveState, Terms};
use tallyfern_wire::chain::{Spend, USUAL_FEE_RATE};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, Height, StateNumber};

pub(crate) use gang::in_parallel;
pub use gang::pursue;
pub use loot::Loot;

/// One state of one channel, with all that its publisher needs.
pub struct Theft {
    terms: Terms,
    side: Side,
    key: SignKey,
    live: [LiveState; 1],
}

impl Theft {
    /// `live` must carry the other side's signatures.
    pub fn new(terms: Terms, side: Side, key: SignKey, live: LiveState) -> Self {
        Self { terms, side, key, live: [live] }
    }

    pub fn state(&self) -> StateNumber {
        self.live[0].state.number
    }

    pub fn funding(&self) -> OutPoint {
        self.terms.funding
    }

    /// Signed, and ready for the chain.
    pub fn commitment(&self) -> Transaction {
        let packages = self.resolve(&BTreeMap::new(), 0, USUAL_FEE_RATE).packages;
        packages.into_iter().flatten().next().expect("a signed state can be published")
    }

    /// What the thief broadcasts next, and which outputs it watches.
    pub fn resolve(
        &self,
        spends: &BTreeMap<OutPoint, Spend>,
        tip: Height,
        fee_rate: Amount,
    ) -> Resolution {
        let closing = Closing {
            terms: &self.terms,
            side: self.side,
            key: &self.key,
            live: &self.live,
            publish: true,
            may_be_behind: false,
            their_secret: &|_| None,
            preimage: &|_| None,
            hold: &|_| HoldChoice::Take,
        };
        closing.resolve(ChainView { spends, tip, fee_rate, fee_coin: None })
    }
}
