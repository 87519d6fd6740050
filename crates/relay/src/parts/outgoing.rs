//! What waits to go to one tower or peer. A packet costs both ends more than a message in it does.

use tallyfern_wire::frame::Frames;

use crate::effects::{Effects, Timer};
use crate::timing::RIDE_MS;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    /// No payee waits for it, so it may wait a moment for a frame to ride on.
    Soon,
    Now,
}

/// Messages keep their order, whatever their haste.
#[derive(Default)]
pub(crate) struct Outgoing {
    frames: Frames,
    /// The greatest among those that wait.
    haste: Option<Haste>,
    due_ms: Option<u64>,
}

impl Outgoing {
    /// For one message.
    pub fn frames_for(&mut self, haste: Haste) -> &mut Frames {
        self.haste = self.haste.max(Some(haste));
        &mut self.frames
    }

    pub fn is_empty(&self) -> bool {
        self.haste.is_none()
    }

    /// Nothing waits unless the relay `is_busy`, as a quiet one has nothing that it could ride on. Nor
    /// does a full frame, which takes packets of its own anyway.
    pub fn take_due(
        &mut self,
        (now_ms, is_busy): (u64, bool),
        effects: &mut Effects,
    ) -> impl Iterator<Item = Vec<u8>> + use<> {
        let may_wait = self.haste == Some(Haste::Soon) && is_busy && !self.frames.has_full_frame();
        let waits =
            may_wait && !effects.is_due(*self.due_ms.get_or_insert(now_ms + RIDE_MS), Timer::Rides);
        if waits { Self::default() } else { std::mem::take(self) }.frames.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent_at(outgoing: &mut Outgoing, now_ms: u64, is_busy: bool) -> (Vec<Vec<u8>>, Option<u64>) {
        let mut effects = Effects::new(now_ms);
        let frames = outgoing.take_due((now_ms, is_busy), &mut effects).collect();
        (frames, effects.end_turn(Default::default(), false).wake_at_ms)
    }

    #[test]
    fn an_unhurried_message_rides_ahead_of_the_next_urgent_one() {
        let mut outgoing = Outgoing::default();
        outgoing.frames_for(Haste::Soon).push(&1_u8);
        assert_eq!(sent_at(&mut outgoing, 0, true), (vec![], Some(RIDE_MS)));
        outgoing.frames_for(Haste::Now).push(&2_u8);
        assert_eq!(sent_at(&mut outgoing, 1, true), (vec![vec![1, 2]], None));
    }

    #[test]
    fn later_messages_do_not_put_the_first_off() {
        let mut outgoing = Outgoing::default();
        for now_ms in [0, RIDE_MS - 1] {
            outgoing.frames_for(Haste::Soon).push(&1_u8);
            assert_eq!(sent_at(&mut outgoing, now_ms, true), (vec![], Some(RIDE_MS)));
        }
        assert_eq!(sent_at(&mut outgoing, RIDE_MS, true), (vec![vec![1, 1]], None));
    }

    #[test]
    fn nothing_waits_on_a_quiet_relay_or_in_a_full_frame() {
        for (bytes, is_busy) in [(1, false), (10_000, true)] {
            let mut outgoing = Outgoing::default();
            outgoing.frames_for(Haste::Soon).push(&vec![0_u8; bytes]);
            assert_eq!(sent_at(&mut outgoing, 0, is_busy).0.len(), 1);
        }
    }
}
