//! The letters that their payers' relays have refunded early. Such a relay may lose that record,
//! and then has no other witness that the payment was never claimed (R24).

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, RelayId};

use crate::store::{LoadError, Prefix, Table, stored};

/// Of one relay. Past this, those that expire first make room.
const MAX_LETTERS: usize = 16_384;

pub(crate) struct RefundedLetters {
    table: Table<(RelayId, PaymentHash), Face>,
    by_expiry: BTreeMap<RelayId, BTreeSet<(Height, PaymentHash)>>,
}

stored!(RefundedLetters: table);

impl RefundedLetters {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = Table::<(RelayId, _), Face>::load(state, Prefix::RefundedLetters)?;
        let mut by_expiry = BTreeMap::<_, BTreeSet<_>>::new();
        for (&(origin, hash), face) in table.iter() {
            by_expiry.entry(origin).or_default().insert((face.expiry, hash));
        }
        Ok(Self { table, by_expiry })
    }

    /// Also forgets those of `origin` that expired over 30 days before `height`.
    pub fn keep(&mut self, origin: RelayId, face: Face, height: Height) {
        let kept = self.by_expiry.entry(origin).or_default();
        if self.table.get(&(origin, face.hash)).is_none() {
            kept.insert((face.expiry, face.hash));
            self.table.insert((origin, face.hash), face);
        }
        while let Some(&(expiry, hash)) = kept.first()
            && (kept.len() > MAX_LETTERS || expiry.saturating_add(MAX_EXPIRY_BLOCKS) < height)
        {
            kept.pop_first();
            self.table.remove(&(origin, hash));
        }
    }

    /// In order of hash.
    pub fn from(&self, origin: RelayId, first: PaymentHash) -> impl Iterator<Item = Face> {
        self.table.range((origin, first)..=(origin, PaymentHash([0xff; 32]))).copied()
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::store::MemoryStore;

    use tallyfern_wire::crypto::digest;

    use super::*;

    #[test]
    fn a_relay_displaces_only_its_own_letters_and_old_ones_go() {
        let mut letters = RefundedLetters::load(&StateView::of(&MemoryStore::default())).unwrap();
        let face = |expiry: Height| {
            let hash = PaymentHash(digest("letter", &[&expiry.to_le_bytes()]));
            Face { hash, amount: 1, expiry }
        };
        let count = |it: &RefundedLetters, id| it.from(RelayId(id), PaymentHash([0; 32])).count();
        letters.keep(RelayId(1), face(1), 0);
        (0..MAX_LETTERS as Height + 5).for_each(|it| letters.keep(RelayId(0), face(it), 0));
        assert_eq!((count(&letters, 0), count(&letters, 1)), (MAX_LETTERS, 1));
        letters.keep(RelayId(1), face(2), MAX_EXPIRY_BLOCKS + 2);
        assert_eq!(Vec::from_iter(letters.from(RelayId(1), PaymentHash([0; 32]))), [face(2)]);
    }
}
