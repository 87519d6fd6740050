//! The wallet's optional features, and whether the network asks for more.

use tallyfern_wire::features::Requirement;

use crate::borrows::FeaturesQuery;
use crate::records::orders::Update;

impl FeaturesQuery<'_> {
    pub fn update(&self) -> Option<Update> {
        let Requirement { features: lacking, from } =
            self.directory.features.first_unmet(self.wake_token.features())?;
        Some(match self.last_height.is_some_and(|last| last.height() >= from) {
            true => Update::Needed { lacking },
            false => Update::Soon { lacking, from },
        })
    }
}
