//! A phone's call on its relay to close a channel, and the time that is left to answer it (R28).

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_channel::Terms;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{Spend, summons_blocks};

/// The spend of a channel's bell.
#[derive(Serialize, Deserialize)]
pub(super) struct Summons(Spend);

impl Summons {
    pub fn new(height: Height, tx: &Transaction) -> Self {
        Self(Spend::new(height, tx.clone()))
    }

    pub fn height(&self) -> Height {
        self.0.height
    }

    pub fn spends(&self) -> impl Iterator<Item = (OutPoint, &Spend)> {
        self.0.inputs().map(|bell| (bell, &self.0))
    }

    /// The first block that can have the exit.
    pub fn exit_height(&self, terms: &Terms) -> Height {
        self.height() + Height::from(summons_blocks(terms.penalty_window))
    }

    /// From here even a commitment that may have been revoked is published. A penalty would take no
    /// more than the exit is about to.
    pub fn last_call(&self, terms: &Terms) -> Height {
        self.exit_height(terms) - Height::from(terms.penalty_window)
    }
}
