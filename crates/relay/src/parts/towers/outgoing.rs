//! What waits to go to one tower. A packet costs both ends more than a message in it does.

use tallyfern_wire::frame::Frames;
use tallyfern_wire::tower::ToTower;

use crate::effects::{Effects, Timer};
use crate::timing::TOWER_GAP_MS;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    /// No payee waits for the answer, so it may wait a moment for a frame to ride on.
    Soon,
    Now,
}

/// Messages keep their order, whatever their haste.
#[derive(Default)]
pub(super) struct Outgoing {
    frames: Frames,
    /// The greatest among those that wait.
    haste: Option<Haste>,
    gap_ends_ms: u64,
}

impl Outgoing {
    pub fn push(&mut self, message: &ToTower, haste: Haste) {
        self.frames.push(message);
        self.haste = self.haste.max(Some(haste));
    }

    pub fn take_due(
        &mut self,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Option<impl Iterator<Item = Vec<u8>> + use<>> {
        let gap_ends_ms = self.gap_ends_ms;
        self.haste.take_if(|it| *it == Haste::Now || effects.is_due(gap_ends_ms, Timer::Towers))?;
        self.gap_ends_ms = now_ms + TOWER_GAP_MS;
        Some(self.frames.take())
    }
}
