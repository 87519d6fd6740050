//! The wallet's optional features, and whether the network asks for more.

use tallyfern_wire::Height;
use tallyfern_wire::features::{Features, Requirement};

use crate::Wallet;

/// The network requires a feature that this wallet lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Update {
    #[error(
        "update this wallet soon: from block {from} on, it can make no payment without the feature \
         {lacking}"
    )]
    Soon { lacking: Features, from: Height },
    #[error(
        "this wallet needs an update: it can make no payment without the feature {lacking}. It can \
         still collect, withdraw and leave"
    )]
    Needed { lacking: Features },
}

impl Wallet {
    pub fn features(&self) -> Features {
        Features::of_program(self.account.wake_token.is_set())
    }

    /// As of the last sync.
    pub fn update(&self) -> Option<Update> {
        let Requirement { features: lacking, from } =
            self.setup.directory.features.first_unmet(self.features())?;
        Some(match self.account.last_height.is_some_and(|last| last.height() >= from) {
            true => Update::Needed { lacking },
            false => Update::Soon { lacking, from },
        })
    }
}
