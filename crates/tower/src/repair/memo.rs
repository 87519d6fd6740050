//! The dear parts of making and examining an offer, done once for each record.
//!
//! A tower offers a record to each mate twice, and each mate offers it back as often. Behind a backlog
//! that happens to every claim, as its revocation is late.

use quick_cache::unsync::Cache;
use tallyfern_wire::Tag;
use tallyfern_wire::crypto::{DhKey, DhPublic, Signature, VerifyKey};
use tallyfern_wire::envelope::PairKey;
use tallyfern_wire::stamp::Run;
use tallyfern_wire::tower::Ticket;

/// Half a minute's claims of a busy tower.
const RECORDS: usize = 16_384;

pub(crate) struct Memo {
    /// By the tower's link key, the uploader and the channel.
    pair_keys: Cache<(DhPublic, DhPublic, Tag), PairKey>,
    /// The genuine ones, by their key and what they sign.
    stamps: Cache<(VerifyKey, [u8; 32]), Signature>,
}

impl Default for Memo {
    fn default() -> Self {
        Self { pair_keys: Cache::new(RECORDS), stamps: Cache::new(RECORDS) }
    }
}

impl Memo {
    /// As [`PairKey::new`].
    pub fn pair_key(&mut self, own: &DhKey, uploader: &DhPublic, tag: &Tag) -> Option<PairKey> {
        let agree = || PairKey::new(own, uploader, tag).ok_or(());
        self.pair_keys.get_or_insert_with(&(own.public(), *uploader, *tag), agree).ok()?.copied()
    }

    /// As [`Run::is_stamped_by`].
    pub fn is_stamped_by(&mut self, run: &Run, key: &VerifyKey, ticket: &Ticket) -> bool {
        let signed = (*key, run.stamped(ticket));
        if self.stamps.get(&signed) == Some(&run.stamp) {
            return true;
        }
        let is_genuine = key.verifies(signed.1, &run.stamp);
        if is_genuine {
            self.stamps.insert(signed, run.stamp);
        }
        is_genuine
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::RelayId;
    use tallyfern_wire::crypto::{Secret, SignKey};
    use tallyfern_wire::envelope::{Challenge, Subject};
    use tallyfern_wire::stamp::{Parcel, RecordHash};

    use super::*;

    #[test]
    fn a_pair_key_is_kept_for_its_own_link_key_uploader_and_channel_only() {
        let (mut memo, keys) = (Memo::default(), [1, 2].map(|it| Secret([it; 32]).link_key()));
        let share = |key: Option<PairKey>| {
            key.unwrap().share(&Subject::of_challenge(&Challenge(Default::default()))).0
        };
        for case in (0..8).chain(0..8) {
            let (own, other) = (&keys[case & 1], keys[case >> 1 & 1].public());
            let tag = Tag([case as u8 >> 2; 16]);
            assert_eq!(
                share(memo.pair_key(own, &other, &tag)),
                share(PairKey::new(own, &other, &tag))
            );
        }
        assert_eq!(memo.pair_keys.len(), 8);
    }

    #[test]
    fn a_stamp_that_is_kept_passes_for_no_other_key_ticket_run_or_signature() {
        let [key, other_key] = [1, 2].map(|it| Secret([it; 32]).identity_key());
        let (tag, uploader) = (Tag([1; 16]), DhPublic([2; 32]));
        let ticket = Ticket::new(RelayId(0), &key, tag, uploader);
        let stamp =
            |key: &SignKey| Parcel::stamp(key, &ticket, RecordHash::START, Vec::new(), None).run;
        let (mut memo, run) = (Memo::default(), stamp(&key));
        for _ in 0..2 {
            assert!(memo.is_stamped_by(&run, &key.public(), &ticket));
            assert!(!memo.is_stamped_by(&run, &other_key.public(), &ticket));
            assert!(!memo.is_stamped_by(
                &run,
                &key.public(),
                &Ticket::new(RelayId(1), &key, tag, uploader)
            ));
            let moved = Run { before: RecordHash([1; 16]), ..run.clone() };
            assert!(!memo.is_stamped_by(&moved, &key.public(), &ticket));
            assert!(!memo.is_stamped_by(&stamp(&other_key), &key.public(), &ticket));
        }
        assert_eq!(memo.stamps.len(), 1);
    }
}
