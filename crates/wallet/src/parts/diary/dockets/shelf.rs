//! Which dockets towers must keep. It is stored.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::PageId;

use crate::parts::diary::writer::Writer;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shelf {
    /// In the diary's volume.
    next: u32,
    /// The earliest docket that tells of some payments, and the diary's page that follows what
    /// it tells. That is `None` until those entries are sealed.
    needed: VecDeque<(PageId, Option<PageId>)>,
    /// A repeated reveal needs no herald for a payment with a lower number.
    first_unheralded: u64,
}

impl Shelf {
    /// The earlier volumes' dockets stay until this one has what they say.
    pub fn begin_volume(&mut self) {
        *self = Self { needed: [(PageId::default(), None)].into(), ..Self::default() };
    }

    /// Gives a new docket's id, and the first that must stay. `open` may yet show payments, and a
    /// tower would acknowledge one that it has let go.
    pub fn take_ids(&mut self, volume: u64, open: impl Iterator<Item = PageId>) -> [PageId; 2] {
        let id = PageId { volume, number: self.next };
        self.next += 1;
        [id, self.needed.iter().map(|it| it.0).chain(open).fold(id, Ord::min)]
    }

    pub fn is_heralded(&self, number: u64) -> bool {
        number < self.first_unheralded
    }

    pub fn note_heralded(&mut self, last: u64) {
        self.first_unheralded = last + 1;
    }

    pub fn keep(&mut self, docket: PageId) {
        match self.needed.back_mut() {
            Some((first, None)) => *first = docket.min(*first),
            _ => self.needed.push_back((docket, None)),
        }
    }

    /// `writer` must have been told all of the turn's changes. Gives the shelf, if that changes it.
    pub fn following(&self, writer: &Writer) -> Option<Self> {
        let mut new = self.clone();
        if let Some((_, end @ None)) = new.needed.back_mut() {
            *end = writer.sealed_end();
        }
        new.needed.retain(|(_, end)| end.is_none_or(|end| end > writer.first_unstored()));
        (new != *self).then_some(new)
    }
}
