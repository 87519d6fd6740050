//! A stored index of payments by expiry, from which a leader reads each deadline only when it is due.

use std::ops::{Bound, Range};

use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, PaymentHash};

use super::{LoadError, PagedTable, Prefix, stored};

/// The expiry is big-endian, so that the stored rows are in its order.
type Row = ([u8; 4], PaymentHash, Amount);

pub(crate) struct Calendar {
    rows: PagedTable<Row, ()>,
    /// This leader has given out all the rows before this.
    unread: Bound<Row>,
    reminders: Vec<Face>,
}

stored!(Calendar: rows);

impl Calendar {
    pub fn open(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        let (rows, unread) = (PagedTable::open(state, prefix)?, Bound::Included(first_row(0)));
        Ok(Self { rows, unread, reminders: Vec::new() })
    }

    pub fn set(&mut self, face: Face, is_in: bool) {
        if !is_in {
            return self.rows.delete(row_of(face));
        }
        self.rows.insert(row_of(face), ());
        if self.has_reached(row_of(face)) {
            self.remind(face);
        }
    }

    /// The next call of `take_due` gives it, whatever the height.
    pub fn remind(&mut self, face: Face) {
        self.reminders.push(face);
    }

    /// The reminders, and the next `most` payments that are past their cutoffs at `tip`. Each comes
    /// once, with the first height that is past its cutoff.
    pub fn take_due(
        &mut self,
        tip: Height,
        margins: Margins,
        most: usize,
    ) -> impl Iterator<Item = (Height, PaymentHash)> {
        let end = first_row(tip.saturating_add(margins.cutoff_blocks()));
        if !self.has_reached(end) {
            let due =
                Vec::from_iter(self.rows.keys((self.unread, Bound::Excluded(end))).take(most));
            let last = due.last().filter(|_| due.len() == most);
            self.unread = last.map_or(Bound::Included(end), |&row| Bound::Excluded(row));
            self.reminders.extend(due.into_iter().map(face_of));
        }
        self.reminders.drain(..).map(move |face| (margins.cutoff(face.expiry) + 1, face.hash))
    }

    pub fn expiring(&self, heights: Range<Height>) -> impl Iterator<Item = Face> {
        self.rows.keys(first_row(heights.start)..first_row(heights.end)).map(face_of)
    }

    /// In order, those behind `after` that expire before `end`.
    pub fn between(&self, after: Face, end: Height) -> impl Iterator<Item = Face> {
        let rows = (Bound::Excluded(row_of(after)), Bound::Excluded(first_row(end)));
        (after.expiry < end).then(|| self.rows.keys(rows).map(face_of)).into_iter().flatten()
    }

    /// It reads every row.
    pub fn has_just(&self, faces: impl IntoIterator<Item = Face>) -> bool {
        self.rows.has_just(faces.into_iter().map(row_of).collect())
    }

    fn has_reached(&self, row: Row) -> bool {
        matches!(self.unread, Bound::Included(at) | Bound::Excluded(at) if row <= at)
    }
}

fn first_row(expiry: Height) -> Row {
    (expiry.to_be_bytes(), PaymentHash([0; 32]), 0)
}

fn row_of(Face { hash, amount, expiry }: Face) -> Row {
    (expiry.to_be_bytes(), hash, amount)
}

fn face_of((expiry, hash, amount): Row) -> Face {
    Face { hash, amount, expiry: Height::from_be_bytes(expiry) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures;
    use crate::store::rig::Rig;

    const MARGINS: Margins = Margins::LONG;

    fn face(number: u8, cutoff: Height) -> Face {
        Face { expiry: cutoff + MARGINS.cutoff_blocks(), ..fixtures::face(number) }
    }

    fn due(calendar: &mut Calendar, tip: Height) -> Vec<Height> {
        calendar.take_due(tip, MARGINS, 2).map(|(height, _)| height).collect()
    }

    #[test]
    fn each_deadline_comes_once_and_on_time_though_it_is_added_behind_the_reader() {
        let mut rig = Rig::default();
        let mut calendar = Calendar::open(&rig.state(), Prefix::MailByExpiry).unwrap();
        for (number, cutoff) in (0..).zip([300, 10, 10, 10, 11, 12]) {
            calendar.set(face(number, cutoff), true);
            rig.end_turn(&mut calendar);
        }
        calendar.set(face(4, 11), false);
        let given = [10, 11, 11, 11, 20].map(|tip| due(&mut calendar, tip));
        assert_eq!(given, [vec![], vec![11, 11], vec![11], vec![], vec![13]]);

        // A reorg has taken the tip back to 14.
        calendar.set(face(6, 16), true);
        assert_eq!([14, 300].map(|tip| due(&mut calendar, tip)), [vec![17], vec![]]);

        let mut next = Calendar::open(&rig.commit(&mut calendar), Prefix::MailByExpiry).unwrap();
        assert_eq!([301; 4].map(|tip| due(&mut next, tip)).concat(), [11, 11, 11, 13, 17, 301]);
    }
}
