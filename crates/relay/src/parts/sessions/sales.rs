//! The letters that a payee has named as the notes of one sale. They move as one payment does: they
//! are released together, keep their locks only together, and go into one batch.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{Extent, Goods};
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use super::letters::{Attempt, Letters};
use crate::parts::mail::Mailbox;

pub(crate) struct Sale {
    /// Never empty. They have one expiry, unless the sale is lacking.
    notes: Vec<Face>,
    extent: Extent,
    goods: Goods,
    /// A lost phone may have accepted it.
    is_guess: bool,
}

impl Sale {
    pub fn notes(&self) -> &[Face] {
        &self.notes
    }

    pub fn amount(&self) -> Amount {
        self.notes.iter().map(|it| it.amount).fold(0, Amount::saturating_add)
    }

    pub fn is_accepted(&self) -> bool {
        self.goods == Goods::Given
    }

    pub fn is_uncovered_guess(&self, mail: Mailbox) -> bool {
        let lacks_coins = |it: &Face| mail.get(&it.hash).is_some_and(|it| !it.is_covered());
        self.is_guess && self.notes.iter().any(lacks_coins)
    }

    pub fn is_lacking(&self) -> bool {
        self.extent == Extent::Lacking
    }
}

/// A letter is in one sale at most.
#[derive(Default)]
pub(super) struct Sales {
    by_number: BTreeMap<u64, Sale>,
    numbers: BTreeMap<PaymentHash, u64>,
}

impl Sales {
    pub fn name(&mut self, mut notes: Vec<Face>, (extent, goods): (Extent, Goods), is_guess: bool) {
        notes.iter().for_each(|it| self.forget(&it.hash));
        let Some(&first) = notes.first() else { return };
        let number = self.by_number.last_key_value().map_or(0, |(last, _)| last + 1);
        notes.retain(|it| {
            (extent == Extent::Lacking || it.expiry == first.expiry)
                && self.numbers.insert(it.hash, number).is_none()
        });
        self.by_number.insert(number, Sale { notes, extent, goods, is_guess });
    }

    pub fn of(&self, hash: &PaymentHash) -> Option<&Sale> {
        self.by_number.get(self.numbers.get(hash)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Sale> {
        self.by_number.values()
    }

    pub fn forget(&mut self, hash: &PaymentHash) {
        let Some(number) = self.numbers.remove(hash) else { return };
        let notes = &mut self.by_number.get_mut(&number).expect("a number names a sale").notes;
        notes.retain(|it| it.hash != *hash);
        if notes.is_empty() {
            self.by_number.remove(&number);
        }
    }
}

impl Letters {
    pub fn sales(&self) -> impl Iterator<Item = &Sale> {
        self.sales.iter()
    }

    pub fn is_in_a_sale(&self, hash: &PaymentHash) -> bool {
        self.sales.of(hash).is_some()
    }

    pub fn keep_together(&mut self, notes: Vec<Face>) {
        self.sales.name(notes, (Extent::Whole, Goods::Kept), false);
    }

    pub fn notes(&self) -> Vec<Face> {
        self.sales().flat_map(Sale::notes).copied().collect()
    }

    /// From here on it is a payment of its own.
    pub fn take_out_of_sale(&mut self, hash: &PaymentHash) {
        self.sales.forget(hash);
    }

    /// For a letter that is withdrawn. The rest of its sale waits until the phone names it again.
    pub fn miss_note(&mut self, hash: &PaymentHash) {
        if let Some(&number) = self.sales.numbers.get(hash) {
            self.sales.by_number.entry(number).and_modify(|it| it.extent = Extent::Lacking);
        }
    }

    /// The letters that go into a batch with this one, which is ready. `None` if some are not.
    pub fn ready_with(&self, face: Face) -> Option<Vec<Face>> {
        let Some(sale) = self.sales.of(&face.hash) else { return Some(vec![face]) };
        (self.is_all_ready(sale) && sale.notes.contains(&face)).then(|| sale.notes.clone())
    }

    pub(super) fn is_all_ready(&self, sale: &Sale) -> bool {
        !sale.is_lacking() && sale.notes.iter().all(|&it| self.is_ready(it))
    }

    /// Whether each note has its lock, awaits it, or can ask for it now.
    pub fn is_moving(&self, sale: &Sale, now_ms: u64) -> bool {
        let moves = |&face: &Face| match self.attempts.get(&face.hash) {
            Some(&Attempt::NotBefore(at_ms)) => at_ms <= now_ms,
            Some(Attempt::Sent { .. }) => true,
            None => self.is_ready(face),
        };
        !sale.is_lacking() && sale.notes.iter().all(moves)
    }

    pub fn has_failed(&self, sale: &Sale) -> bool {
        sale.notes.iter().any(|it| self.failed.contains(&it.hash))
    }

    /// The notes whose releases must not go yet. They wait with no lock, and so tie nothing up.
    pub(super) fn waiting_notes(&self, mail: Mailbox, now_ms: u64) -> BTreeSet<PaymentHash> {
        let unread = std::cell::LazyCell::new(|| self.unread(mail));
        let may_grow = |sale: &Sale| {
            let like = mail.get(&sale.notes[0].hash).map(|it| (it.origin, it.letter.face.expiry));
            sale.extent == Extent::Unknown && like.is_some_and(|it| unread.contains(&it))
        };
        let waits =
            |it: &&Sale| !self.is_moving(it, now_ms) || may_grow(it) || self.has_unshown(it, mail);
        self.sales().filter(waits).flat_map(|it| &it.notes).map(|it| it.hash).collect()
    }

    /// Those that a lost phone may have accepted, that can grow no more, and that lack coins.
    pub fn uncovered_guesses(&self, mail: Mailbox, now_ms: u64) -> Vec<Vec<PaymentHash>> {
        let waiting = std::cell::LazyCell::new(|| self.waiting_notes(mail, now_ms));
        let sales = self.sales().filter(|it| it.is_uncovered_guess(mail));
        let whole = sales.filter(|it| !waiting.contains(&it.notes[0].hash));
        whole.map(|sale| sale.notes.iter().map(|it| it.hash).collect()).collect()
    }

    /// Those that are ready to be released, and have a note that has yet to pass its payee's limits.
    pub fn unjudged_sales(&self, mail: Mailbox, now_ms: u64) -> Vec<(Vec<Face>, Goods)> {
        let waiting = std::cell::LazyCell::new(|| self.waiting_notes(mail, now_ms));
        let released = self.attempts.keys().filter_map(|it| mail.get(it));
        let mut sales = BTreeMap::new();
        for face in released.filter(|it| it.unjudged.is_some()).map(|it| it.letter.face) {
            let sale = self.sales.of(&face.hash);
            let first = sale.map_or(face, |it| it.notes[0]);
            let whole =
                || sale.map_or((vec![face], Goods::Kept), |it| (it.notes.clone(), it.goods));
            if !waiting.contains(&face.hash) {
                sales.entry((first.expiry, first.hash)).or_insert_with(whole);
            }
        }
        sales.into_values().collect()
    }

    /// The origin and expiry of each letter that the phone has neither released nor named.
    fn unread(&self, mail: Mailbox) -> BTreeSet<(RelayId, Height)> {
        let is_unanswered = |it: &&_| self.shown.token(it).is_none() && self.sales.of(it).is_none();
        let unanswered = self.shown.in_places().filter(is_unanswered).filter_map(|it| mail.get(it));
        let unread = unanswered.filter(|it| it.claim.is_none() && !self.is_ready(it.letter.face));
        unread.map(|it| (it.origin, it.letter.face.expiry)).collect()
    }

    fn has_unshown(&self, sale: &Sale, mail: Mailbox) -> bool {
        let mut letters = sale.notes.iter().filter_map(|it| mail.get(&it.hash));
        sale.extent == Extent::Unknown && letters.any(|it| self.shown.has_in_line_beside(it.rank()))
    }

    /// A sale that cannot go on hides no other letter, and least of all its own. Its notes stay shown.
    pub(super) fn make_way(&mut self, final_room: Option<Amount>, mail: Mailbox) {
        let is_stuck = |sale: &&Sale| {
            let mut letters = sale.notes.iter().filter_map(|it| mail.get(&it.hash));
            let is_unclaimed = letters.clone().all(|it| it.claim.is_none());
            (sale.is_lacking() || self.has_unshown(sale, mail) || self.has_failed(sale))
                || (is_unclaimed && final_room.is_some_and(|room| sale.amount() > room))
                || letters.any(|it| self.obstacles.hold_up(it))
        };
        let stuck = Vec::from_iter(self.sales().filter(is_stuck).flat_map(|it| it.notes.clone()));
        stuck.into_iter().for_each(|it| self.shown.free_place_of(it.hash));
    }
}
