//! The numbers in a page that a restore reckons with. No wallet writes one beyond these.

use tallyfern_wire::limits::MAX_AMOUNT;

use crate::parts::diary::entry::{Begun, Entry, Head};
use crate::records::home::BORROWED_LINES;

impl Entry {
    pub fn is_in_bounds(&self) -> bool {
        match *self {
            Self::Head(Head { next_channel: index, .. }) | Self::Channel((_, index), _) => {
                // A file may have passed every index that a relay can name.
                index <= BORROWED_LINES + BORROWED_LINES / 2
            }
            Self::Payment(.., Begun::Sent { face, fee, .. }) => {
                face.amount.checked_add(fee).is_some()
            }
            Self::Payment(.., Begun::Claimed { amount, .. }) => amount <= MAX_AMOUNT,
            Self::Awaited(hash, Some(ref it)) => {
                it.face.hash == hash && it.face.amount <= MAX_AMOUNT
            }
            Self::Docket(ref it) => {
                it.payments.iter().flat_map(|it| &it.terms).all(|it| it.amount <= MAX_AMOUNT)
            }
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::Secret;
    use tallyfern_wire::payment::Face;
    use tallyfern_wire::{PaymentHash, codec};

    use super::*;
    use crate::parts::diary::keys::DiaryKeys;

    #[test]
    fn a_page_with_a_number_that_would_overflow_is_unreadable() {
        let keys = DiaryKeys::new(&Secret([1; 32]));
        let is_read = |entry| {
            let page = keys.seal(Default::default(), &[entry], Default::default());
            !matches!(keys.open(&page).unwrap()[..], [Entry::Unreadable])
        };
        let head = |next_channel| {
            Entry::Head(Head { next_channel, ..codec::decode_padded(&[0; 32]).unwrap() })
        };
        assert!(is_read(head(7)) && !is_read(head(u32::MAX)));
        let sent = |fee| {
            let face = Face { hash: PaymentHash([2; 32]), amount: 5, expiry: 9 };
            let (memo, payee, purchase) = Default::default();
            Entry::Payment(0, 0, Begun::Sent { id: 1, face, fee, memo, payee, purchase })
        };
        assert!(is_read(sent(1)) && !is_read(sent(u64::MAX)));
    }
}
