//! Taking in a later directory, and the relays that it lists.

use std::sync::Arc;

use tallyfern_channel::Violation;
use tallyfern_wire::codec;
use tallyfern_wire::directory::{Directory, SignedDirectory};

use crate::borrows::TakeDirectoryHandler;

impl TakeDirectoryHandler<'_> {
    /// It is empty, unless the tower has a later directory.
    pub fn on_towers_greeting(&mut self, bytes: &[u8]) {
        codec::decode_padded(bytes).into_iter().for_each(|signed| _ = self.on_directory(&signed));
    }

    pub fn on_directory(&mut self, signed: &SignedDirectory) -> Result<(), Violation> {
        let newer = signed
            .verified(Some(&self.directory.authority))
            .or(Err(Violation("a directory is not signed")))?;
        self.take_directory(newer)
    }

    pub fn take_directory(&mut self, newer: &Directory) -> Result<(), Violation> {
        if self.money().check_directory(newer)? {
            let known = &self.directory;
            let is_regrouped = newer.group_changes != known.group_changes;
            // Another phone with these words may have gone to a relay that this one had not heard of.
            if self.recovery.generation > 0 {
                let added = &newer.relays[known.relays.len()..];
                added.iter().for_each(|relay| self.recovery.ask_later(relay.id));
            }
            *self.directory = Arc::new(newer.clone());
            self.effects.store_directory(self.directory.clone());
            if is_regrouped {
                self.towers.on_regrouping();
            }
        }
        Ok(())
    }

    pub fn ask_every_relay(&mut self) {
        self.directory.clone().relays.iter().for_each(|relay| self.recovery.ask_later(relay.id));
    }
}
