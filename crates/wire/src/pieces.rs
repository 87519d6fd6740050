//! Storing a large value in pieces, so that a small change to it is a small write.
//!
//! The value's own bytes say where it is cut, and a piece is named by its hash. So an insertion
//! leaves the pieces behind it as they were, and a list that the value has twice is stored once.
//! In the value's place lies its *head*, which lists the pieces in order.

use std::borrow::Cow;
use std::collections::BTreeMap;

use fastcdc::v2020::FastCDC;

use crate::codec::DecodeError;
use crate::crypto::sha256;

/// A value begins with its format's version, which is never this.
const HEAD: u8 = 0xff;
/// A channel with about 150 holds.
const MAX_WHOLE_BYTES: usize = 12 << 10;
/// The least, the usual and the most. Smaller pieces would make the head the larger write.
const PIECE_BYTES: [usize; 3] = [512, 2048, 8192];

/// The start of the piece's hash. Strangers choose some of its bytes, so it must resist collisions.
pub type PieceName = [u8; 20];

pub fn name_of(piece: &[u8]) -> PieceName {
    *sha256(piece).first_chunk().expect("a hash is longer")
}

/// The pieces that a store has for one value.
#[derive(Default)]
pub struct Pieces(Box<[PieceName]>);

/// The writes that store a value. They must be made together.
pub struct Rewrite<'a> {
    /// The value, or its head.
    pub stored: Cow<'a, [u8]>,
    pub added: BTreeMap<PieceName, &'a [u8]>,
    pub removed: Vec<PieceName>,
}

impl Pieces {
    pub fn of(stored: &[u8]) -> Self {
        let mut names = names_in(stored).unwrap_or_default().as_chunks().0.to_vec();
        names.sort_unstable();
        names.dedup();
        Self(names.into())
    }

    /// Afterwards these are the pieces of `value`. For one that is deleted, give no bytes.
    pub fn rewrite<'a>(&mut self, value: &'a [u8]) -> Rewrite<'a> {
        let (mut stored, mut added) = (Cow::Borrowed(value), BTreeMap::new());
        if value.len() > MAX_WHOLE_BYTES {
            let ([least, usual, most], mut head) = (PIECE_BYTES, vec![HEAD]);
            for cut in FastCDC::new(value, least, usual, most) {
                let piece = &value[cut.offset..][..cut.length];
                let name = name_of(piece);
                head.extend(name);
                added.insert(name, piece);
            }
            stored = head.into();
        }
        let before = std::mem::replace(&mut self.0, added.keys().copied().collect());
        let removed = before.into_iter().filter(|name| added.remove(name).is_none()).collect();
        Rewrite { stored, added, removed }
    }
}

fn names_in(stored: &[u8]) -> Option<&[u8]> {
    stored.strip_prefix(&[HEAD])
}

/// The value that `stored` is, or is the head of.
pub fn join<Piece: AsRef<[u8]>, E: From<DecodeError>>(
    stored: &[u8],
    mut read: impl FnMut(&PieceName) -> Result<Option<Piece>, E>,
) -> Result<Cow<'_, [u8]>, E> {
    let Some(names) = names_in(stored) else { return Ok(stored.into()) };
    let (names, rest) = names.as_chunks();
    if !rest.is_empty() {
        return Err(DecodeError::Trailing(rest.len()).into());
    }
    let mut value = Vec::new();
    for name in names {
        let piece = read(name)?.filter(|it| name_of(it.as_ref()) == *name);
        value.extend_from_slice(piece.ok_or(DecodeError::MissingPiece)?.as_ref());
    }
    Ok(value.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Store {
        stored: Vec<u8>,
        pieces: BTreeMap<PieceName, Vec<u8>>,
    }

    impl Store {
        /// Gives how many bytes that took.
        fn write(&mut self, value: &[u8]) -> usize {
            let Rewrite { stored, added, removed } = Pieces::of(&self.stored).rewrite(value);
            self.stored = stored.into();
            removed.iter().for_each(|name| drop(self.pieces.remove(name).unwrap()));
            self.pieces.extend(added.iter().map(|(name, piece)| (*name, piece.to_vec())));
            assert_eq!(self.read().unwrap(), value);
            self.stored.len() + added.values().map(|it| it.len()).sum::<usize>()
        }

        fn read(&self) -> Result<Cow<'_, [u8]>, DecodeError> {
            join(&self.stored, |name| Ok(self.pieces.get(name)))
        }
    }

    /// A version, and then a sorted list twice, as in a channel's two states.
    fn lists(entries: u32) -> Vec<u8> {
        let mut list = Vec::from_iter((0..entries).map(|it| sha256(&it.to_le_bytes())));
        list.sort_unstable();
        [&[1], list.as_flattened(), list.as_flattened()].concat()
    }

    #[test]
    fn one_more_entry_in_a_long_list_is_a_small_write_and_no_piece_is_left_behind() {
        let mut store = Store::default();
        assert!(store.write(&lists(8000)) < lists(8000).len() * 6 / 10);
        let written: usize = (8001..=8020).map(|entries| store.write(&lists(entries))).sum();
        assert!(written / 20 < lists(8000).len() / 40, "{written}");
        assert_eq!(store.write(&lists(3)), lists(3).len());
        assert!(store.pieces.is_empty());
    }

    #[test]
    fn a_missing_or_changed_piece_and_a_cut_head_are_refused() {
        let mut store = Store::default();
        store.write(&lists(1000));
        store.pieces.first_entry().unwrap().get_mut()[0] ^= 1;
        assert_eq!(store.read(), Err(DecodeError::MissingPiece));
        store.pieces.pop_first();
        assert_eq!(store.read(), Err(DecodeError::MissingPiece));
        store.stored.pop();
        assert_eq!(store.read(), Err(DecodeError::Trailing(19)));
    }
}
