use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{GroupId, codec};

use super::*;
use crate::account::ACCOUNT;
use crate::parts::diary::entry::Entry;
use crate::parts::diary::keys::DiaryKeys;

const RELAY: RelayId = RelayId(0);

#[test]
fn a_relays_cut_is_a_doubt_only_for_a_channel_that_the_diary_has_open() {
    for (cut, is_lost) in [(None, false), (Some(2), false), (Some(3), true)] {
        let mut proof = Proof::default();
        proof.evidence.open.insert(RELAY, 3);
        proof.on_backup(RELAY, None, cut);
        assert_eq!(proof.doubts() == [Doubt::LostPages], is_lost);
        assert_eq!(proof.assurance(true).is_lost, is_lost);
    }
}

#[test]
fn a_restore_by_the_last_release_that_found_no_diary_is_in_doubt() {
    let stored = codec::encode_versioned(7, &[1_u8, 0, 0, 0]);
    let mut proof: Proof = ACCOUNT.decode(&stored).unwrap();
    proof.upgrade(9);
    assert_eq!(proof.doubts(), [Doubt::NoDiary]);
}

#[test]
fn a_page_that_cannot_be_read_counts_as_lost() {
    let page = DiaryKeys::new(&Secret([1; 32])).seal(Default::default(), &[], [0; 12]);
    for (entries, doubts) in [(vec![], vec![]), (vec![Entry::Unreadable], vec![Doubt::LostPages])] {
        let (mut reading, mut proof) = (Reading::default(), Proof::default());
        reading.add(&page, entries, GroupId(0));
        proof.on_diary(&reading, None, std::iter::empty());
        assert_eq!(proof.doubts(), doubts);
    }
}

#[test]
fn used_words_are_in_doubt_until_a_page_from_before_the_restore_is_found() {
    let (mut reading, mut proof) = (Reading::default(), Proof::default());
    proof.on_diary(&reading, None, std::iter::empty());
    proof.on_use_before(9);
    assert_eq!(proof.doubts(), [Doubt::NoDiary]);
    let page = DiaryKeys::new(&Secret([1; 32])).seal(Default::default(), &[], [0; 12]);
    reading.add(&page, Vec::new(), GroupId(0));
    proof.on_diary(&reading, Some(9), std::iter::empty());
    assert_eq!((proof.doubts(), proof.assurance(true).used_before), (vec![], None));
}

#[test]
fn a_gap_that_the_last_release_found_stays_a_doubt_unless_it_was_accepted() {
    for (verdict, is_lost) in [(0_u8, false), (1, true), (2, false)] {
        let stored = codec::encode_versioned(7, &[0, 0, verdict]);
        let mut proof: Proof = ACCOUNT.decode(&stored).unwrap();
        proof.upgrade(9);
        assert_eq!(proof.doubts() == [Doubt::LostPages], is_lost);
    }
}

#[test]
fn a_diary_that_begins_with_a_restore_by_the_last_release_may_lack_older_ids() {
    for (volumes, doubts) in [(vec![5, 7], vec![Doubt::NoDiary]), (vec![0, 5], vec![])] {
        let (mut reading, mut proof) = (Reading::default(), Proof::default());
        for volume in volumes {
            let ids = [PageId { volume, number: 0 }, PageId::default()];
            let page = DiaryKeys::new(&Secret([1; 32])).seal(ids, &[], [0; 12]);
            reading.add(&page, Vec::new(), GroupId(0));
        }
        proof.on_diary(&reading, None, std::iter::empty());
        assert_eq!(proof.doubts(), doubts);
    }
}
