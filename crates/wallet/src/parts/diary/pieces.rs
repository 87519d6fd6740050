//! An entry that no page can hold is written in pieces, and counts only once all have been read.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Nonce;

use crate::parts::diary::entry::{Entry, Subject};
use crate::parts::diary::keys::{MAX_ENTRY_BYTES, read_entries, write_entries};

/// It leaves room for a piece's other fields.
const PIECE_BYTES: usize = MAX_ENTRY_BYTES - 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// It is random, as two copies of a file can give their pages the same ids.
    name: Nonce,
    index: u32,
    count: u32,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Piece {
    /// Each takes a page.
    pub fn all_of(entries: &[Entry], name: Nonce) -> Vec<Self> {
        let whole = write_entries(entries);
        let count = whole.len().div_ceil(PIECE_BYTES) as u32;
        let piece = |(index, bytes): (_, &[u8])| Self { name, index, count, bytes: bytes.into() };
        (0..).zip(whole.chunks(PIECE_BYTES)).map(piece).collect()
    }

    pub fn subject(&self) -> Subject {
        Subject::Piece(self.name, self.index)
    }

    /// Of all the pieces of its entry, in order.
    pub fn siblings(&self) -> impl Iterator<Item = Subject> + Clone + use<> {
        let name = self.name;
        (0..self.count).map(move |index| Subject::Piece(name, index))
    }

    pub fn join(pieces: impl Iterator<Item = Self>) -> Vec<Entry> {
        read_entries(pieces.flat_map(|it| it.bytes).collect())
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::Secret;
    use tallyfern_wire::upgrade::Layout;
    use tallyfern_wire::{GroupId, RelayId, codec};

    use super::*;
    use crate::account::{ACCOUNT, Account};
    use crate::parts::diary::keys::DiaryKeys;
    use crate::parts::diary::reading::Reading;
    use crate::parts::diary::writer::{Haste, Print, Writer};
    use crate::records::ids::{IdSet, OrderId};
    use crate::upgrade::decode_account;

    #[test]
    fn an_entry_of_any_size_is_read_once_its_last_page_has_come_in_any_order() {
        let keys = DiaryKeys::new(&Secret([1; 32]));
        for count in [1, 700, 1000, 20_000] {
            let scattered = |it: u64| OrderId::Payment(it.wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let (ids, mut writer) =
                (IdSet::from_iter((0..count).map(scattered)), Writer::default());
            writer.tell(Entry::Ids(ids.clone()), None, Haste::Now);
            writer.seal_cut(&keys, || [0; 12], usize::MAX);
            let (mut pages, mut reading) = (Vec::from_iter(writer.unstored()), Reading::default());
            pages.reverse();
            for page in pages {
                assert!(page.is_well_formed() && reading.ids().is_empty());
                reading.add(page, keys.open(page).unwrap(), GroupId(0));
            }
            assert!(*reading.ids() == ids, "{count} ids are not read");
        }
    }

    #[test]
    fn a_file_of_0_9_0_tells_its_states_and_ids_again() {
        let mut account = Account::new(RelayId(0));
        let state = Entry::Standing((0, 0), codec::decode_padded(&[0; 9]).unwrap());
        account.diary.writer.tell(state.clone(), Some(Print::of(&0)), Haste::None);
        for (layout, is_told) in [(Layout::Of090, false), (Layout::Current, true)] {
            let bytes = ACCOUNT.encode_as(layout, &account);
            let mut writer = decode_account(&bytes).unwrap().diary.writer;
            assert_eq!(writer.print(state.subject()).is_some(), is_told);
            let head = Entry::Head(codec::decode_padded(&[0; 32]).unwrap());
            writer.tell(head, Some(Print::of(&0)), Haste::None);
            assert_eq!(writer.due_retelling().is_none(), is_told);
        }
    }
}
