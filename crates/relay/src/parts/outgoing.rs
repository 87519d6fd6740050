//! What waits to go to one tower or peer. A packet costs both ends more than a message in it does.

use tallyfern_wire::frame::Frames;

use crate::effects::{Effects, Timer};
use crate::timing::{LAST_RIDE_MS, RIDE_AND_ANSWER_MS, RIDE_MS};

/// Links share the wake-ups for messages that have found no ride.
const BEAT_MS: u64 = 25;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    /// No payee waits for it, so it may wait a moment for a frame to ride on.
    Soon,
    Now,
}

/// Messages keep their order, whatever their haste. Only a question can overtake.
#[derive(Default)]
pub(crate) struct Outgoing {
    frames: Frames,
    questions: Frames,
    /// The greatest among those that wait.
    haste: Option<Haste>,
    due_ms: Option<u64>,
    /// What urgent requests have lately taken, up to their quorum.
    answer_ms: u64,
}

impl Outgoing {
    /// For one message.
    pub fn frames_for(&mut self, haste: Haste) -> &mut Frames {
        self.haste = self.haste.max(Some(haste));
        &mut self.frames
    }

    /// A tower answers a question at once, and all else after its next write. So what rides on a
    /// question takes a second packet back, and had better wait for a claim while there is time.
    pub fn frames_for_question(&mut self, now_ms: u64) -> &mut Frames {
        match self.haste == Some(Haste::Soon) && self.due_ms > Some(now_ms + LAST_RIDE_MS) {
            true => &mut self.questions,
            false => self.frames_for(Haste::Now),
        }
    }

    pub fn time_answer(&mut self, took_ms: u64) {
        self.answer_ms = (3 * self.answer_ms + took_ms.min(2 * RIDE_AND_ANSWER_MS)) / 4;
    }

    /// A phone whose towers are late dials them itself, which costs far more than a ride spares.
    fn ride_ms(&self) -> u64 {
        RIDE_AND_ANSWER_MS.saturating_sub(self.answer_ms).clamp(2 * BEAT_MS, RIDE_MS)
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
        let latest_ms = now_ms + self.ride_ms();
        let due_ms = *self.due_ms.get_or_insert(latest_ms - latest_ms % BEAT_MS);
        let (questions, waits) =
            (self.questions.take(), may_wait && !effects.is_due(due_ms, Timer::Rides));
        let emptied = Self { answer_ms: self.answer_ms, ..Self::default() };
        if waits { emptied } else { std::mem::replace(self, emptied) }
            .frames
            .take()
            .chain(questions)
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
    fn a_question_takes_along_only_what_has_waited_for_most_of_its_time() {
        let mut outgoing = Outgoing::default();
        outgoing.frames_for(Haste::Soon).push(&1_u8);
        sent_at(&mut outgoing, 0, true);
        for (now_ms, sent) in [(1, vec![2]), (RIDE_MS - LAST_RIDE_MS, vec![1, 2])] {
            outgoing.frames_for_question(now_ms).push(&2_u8);
            assert_eq!(sent_at(&mut outgoing, now_ms, true).0, [sent]);
        }
    }

    #[test]
    fn the_wait_shrinks_while_answers_are_late() {
        let mut outgoing = Outgoing::default();
        for (took_ms, due_ms) in [(3000, 2 * BEAT_MS), (40, RIDE_MS)] {
            (0..10).for_each(|_| outgoing.time_answer(took_ms));
            outgoing.frames_for(Haste::Soon).push(&1_u8);
            assert_eq!(sent_at(&mut outgoing, 0, true), (vec![], Some(due_ms)));
            assert_eq!(sent_at(&mut outgoing, due_ms, true).0, [[1]]);
        }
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
