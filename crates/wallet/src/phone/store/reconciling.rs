//! Keeping one line for a payment that a restore hears of twice: from a relay's backup, and from the diary.

use rusqlite::params;

use super::revisions::EARLIEST_TRUE_MS;
use super::tally::{Table, Writing};
use super::{Entry, Store, Topic, put_payment};
use crate::Direction;
use crate::phone::Problem;
use crate::records::outgoing::Outgoing;

impl Store {
    /// The lines that have this payment's hash. A damaged row must not stop a restore.
    fn lines_of(&self, payment: &Direction) -> Vec<Entry> {
        let hash_of = |payment: &Direction| match payment {
            Direction::Outgoing(sent) => sent.face.hash,
            Direction::Incoming(got) => got.face.hash,
        };
        let hash = hash_of(payment);
        let topic = match payment {
            Direction::Outgoing(_) => Topic::Sent(hash.reference()),
            Direction::Incoming(_) => Topic::Received(hash.reference()),
        };
        let mut lines = self.about(&topic).unwrap_or_default();
        lines.retain(|it| hash_of(&it.payment.direction) == hash);
        lines
    }

    /// A note is also looked up by its hash, as its sale gives it another id.
    pub(in crate::phone) fn has_end_of(&self, sent: &Outgoing) -> bool {
        let by_hash =
            sent.is_note().then(|| self.lines_of(&Direction::Outgoing(sent.clone().into())));
        let by_id = self.order(sent.id).ok().flatten();
        by_hash.into_iter().flatten().chain(by_id).any(|it| it.payment.is_end_of(sent))
    }

    /// Gives a line that came from a relay's backup the diary's date, and a note its sale.
    pub(super) fn reconcile(
        &self,
        writing: &mut Writing,
        told: &Direction,
        began_ms: u64,
    ) -> Result<(), Problem> {
        let Ok([Entry { created_ms, mut payment }]) = <[_; 1]>::try_from(self.lines_of(told))
        else {
            return Ok(());
        };
        // The diary has whole seconds.
        let is_earlier = (EARLIEST_TRUE_MS..created_ms / 1000 * 1000).contains(&began_ms);
        match (&mut payment.direction, told) {
            (Direction::Outgoing(note), Direction::Outgoing(sold)) if note.lacks_sale(sold) => {
                note.take_sale(sold);
                // It was revised at its delivery, as until then it seemed unspent.
                let forget = "DELETE FROM revisions WHERE number = ?";
                writing.connection().execute(forget, [payment.number])?;
            }
            _ if is_earlier => {}
            _ => return Ok(()),
        }
        let (number, created_ms) = (payment.number, if is_earlier { began_ms } else { created_ms });
        let delete = ("DELETE FROM payments WHERE number = ?", [number]);
        writing.change(Table::Payments, ("WHERE number = ?", params![number]), delete)?;
        put_payment(writing, &payment, created_ms)?;
        self.index(writing.connection(), &payment, created_ms)
    }
}
