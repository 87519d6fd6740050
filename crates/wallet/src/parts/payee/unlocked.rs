//! Payments whose claim lock has timed out before their own time is over. A lock has the timeout of
//! its nearest payment, and the others' payers still hold theirs. So they stay pending.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::payment::Face;

use super::IncomingPayments;
use crate::effects::Effects;
use crate::io::Event;
use crate::records::home::NO_LINE;
use crate::records::incoming::{Incoming, IncomingStage};

impl IncomingPayments {
    pub fn unlocked(&self) -> impl Iterator<Item = &Incoming> {
        self.unlocked.iter()
    }

    pub fn has_unlocked(&self) -> bool {
        self.unlocked.len() > 0
    }

    /// Tells whether it did, which needs a payment that is pending and has paid nothing.
    pub fn unlock(&mut self, hash: &PaymentHash) -> bool {
        let is_unpaid = |got: &Incoming| got.stage == IncomingStage::Pending && !got.settled;
        if !self.get(hash).is_some_and(is_unpaid) || self.unlocked.get(hash).is_some() {
            return false;
        }
        let (number, got) = self.book.remove(hash).expect("it is open");
        self.unlocked.add(*hash, number, Incoming { line: NO_LINE, ..got });
        true
    }

    /// If it is unlocked, gives the number that its next claim takes over.
    pub fn relock(&mut self, face: Face) -> Option<u64> {
        self.unlocked.get(&face.hash).filter(|got| got.face == face)?;
        self.unlocked.remove(&face.hash).map(|(number, _)| number)
    }

    pub fn lapse_unlocked(&mut self, is_over: impl Fn(Face) -> bool, effects: &mut Effects) {
        for hash in self.unlocked.select(|got| is_over(got.face)) {
            let amount = self.end_unlocked(&hash, IncomingStage::Lapsed).amount;
            effects.emit(Event::Lapsed { hash, amount });
        }
    }

    /// Another phone may collect them.
    pub fn leave_unlocked(&mut self) {
        for hash in self.unlocked.select(|_| true) {
            self.end_unlocked(&hash, IncomingStage::Elsewhere);
        }
    }

    fn end_unlocked(&mut self, hash: &PaymentHash, stage: IncomingStage) -> Face {
        let (number, got) = self.unlocked.remove(hash).expect("it was just selected");
        let face = got.face;
        self.book.put(*hash, number, Incoming { stage, ..got }, false);
        face
    }
}
