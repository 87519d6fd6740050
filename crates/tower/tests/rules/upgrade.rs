//! An archive that release 0.2.0 wrote, in mid-claim. Release 0.1.0 wrote the same format.

use tallyfern_tower::{MemoryStore, Store};
use tallyfern_wire::channel::ChannelKind::SoloClaimPhone;
use tallyfern_wire::envelope::Finding::{Denied, Good};

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::phone::CLAIMED;
use crate::support::shapes::Locked;

/// A key and its value a line. Each of the rig's first three channels has the penalty records of
/// states 0 to 2, and the claim record of state 3.
fn old_archive() -> MemoryStore {
    let bytes = |text: &str| <Vec<u8> as bitcoin::hex::FromHex>::from_hex(text).unwrap();
    let rows = include_str!("archive-0.2.0.txt").lines().map(|line| line.split_once(' ').unwrap());
    let store = MemoryStore::default();
    store.write(&rows.map(|(key, value)| (bytes(key), Some(bytes(value)))).collect()).unwrap();
    store
}

#[test]
fn an_old_archive_punishes_and_claims_and_so_does_a_new_mate_that_has_copied_it() {
    for survivor in [0, 1] {
        let mut rig = Rig::new(2);
        rig.kind = SoloClaimPhone;
        let [robbed, payee, settled] = [(); 3].map(|()| rig.open_channel());
        rig.kill(0);
        rig.nodes[0].store = old_archive();
        rig.start(0);
        // What a wallet still owed, which the tower may have had already.
        assert_eq!(rig.upload(0, &settled, &[settled.penalty(2), settled.penalty(3)]), Good);
        rig.mine(3);
        [0, 1].into_iter().for_each(|tower| rig.kill(tower));
        rig.start(survivor);
        assert_eq!(rig.records(survivor), 14);

        [robbed.commitment(1), payee.commitment(3), settled.commitment(3)]
            .into_iter()
            .for_each(|commitment| rig.publish(commitment));
        rig.mine(1);
        assert!(rig.is_avenged(&robbed) && rig.is_avenged(&settled));
        assert_eq!(rig.phone_money(&payee), CLAIMED);
        rig.mine(BURY_BLOCKS + 5);
        // The totals, and three spent tags.
        assert_eq!(rig.nodes[survivor].store.contents().len(), 4);
    }
}

/// The payee had not heard its towers' answers when it was upgraded.
#[test]
fn a_claim_record_that_comes_again_in_a_newer_format_is_acknowledged() {
    let mut rig = Rig::new(2);
    rig.kind = SoloClaimPhone;
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, 1);
    assert_eq!(rig.upload(0, &channel, &[state.old_claim()]), Good);
    rig.cover(&channel, &[state.claim()]);
    assert_eq!(rig.upload(1, &channel, &[Locked::new(&channel, 1, 2).claim()]), Denied);
    rig.mine(3);
    rig.kill(1);
    rig.publish(state.commitment());
    rig.mine(1);
    assert_eq!(rig.phone_money(&channel), CLAIMED);
}

/// Release 0.5.0 opens archives up to version 3, and takes a record that it cannot read for no breach.
#[test]
fn an_archive_with_newer_records_keeps_an_older_release_away() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    let version = rig.nodes[0].store.contents()[&b"T"[..]][0];
    assert!(version > 3, "0.5.0 would open it, and punish nothing");
}
