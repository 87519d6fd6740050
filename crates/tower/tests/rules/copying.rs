//! A record that one tower of a group has acknowledged reaches its mates and its heirs.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_tower::{Input, MemoryStore, Store};
use tallyfern_wire::envelope::Finding::{Full, Good};
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::stamp::RecordHash;
use tallyfern_wire::{GroupId, Tag};

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::network::seed;
use crate::support::phone::{Uploader, junk, junk_claim};

/// The disks of a group are full, so they are replaced one at a time, as the manual says.
#[test]
fn a_tower_that_says_it_has_refilled_has_the_records_of_its_full_mates() {
    let mut rig = Rig::new(3);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    let status = |rig: &Rig, tower: usize| rig.nodes[tower].tower.as_ref().unwrap().status(0);
    [1, 2].into_iter().for_each(|tower| rig.tell(tower, Input::DiskSpace { low: true }));

    // Tower 0 gets a larger disk. Two new records come before its mates have listed that channel.
    rig.kill(0);
    rig.nodes[0].store = MemoryStore::default();
    rig.boot(0);
    rig.read_blocks(0);
    rig.tell(0, Input::Chain(tallyfern_chain::ChainEvent::AtTip { height: rig.ledger.height() }));
    let later = [channel.penalty(1), channel.penalty(2)];
    assert_eq!([0, 1, 2].map(|tower| rig.upload(tower, &channel, &later)), [Good, Full, Full]);
    // Past the hourly listing of everything.
    rig.now_ms += 2 * 60 * 60 * 1000;
    rig.mine(10);
    assert!(status(&rig, 0).is_refilled && rig.records(0) >= rig.records(1));

    [1, 2].into_iter().for_each(|tower| rig.kill(tower));
    rig.publish(channel.commitment(0));
    rig.mine(5);
    assert!(rig.is_avenged(&channel), "the refilled tower never copied state 0");
}

/// The heirs have more of the channel's records than the retiring group, and one then loses its disk.
#[test]
fn a_breach_is_punished_after_a_retirement_and_a_refill() {
    fn split(directory: &mut tallyfern_wire::directory::Directory) {
        directory.towers.iter_mut().for_each(|it| it.group = GroupId(it.id.0.min(1)));
    }
    let mut rig = Rig::new(3);
    let restart = |rig: &mut Rig, towers: std::ops::Range<usize>| {
        (0..3).for_each(|tower| rig.kill(tower));
        towers.for_each(|tower| rig.start(tower));
        rig.mine(3);
    };
    rig.regroup = split;
    restart(&mut rig, 0..3);
    let channel = rig.open_channel();
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(1)]), Good);
    assert_eq!(rig.upload(1, &channel, &[channel.penalty(2), channel.penalty(3)]), Good);
    rig.regroup = |directory| {
        split(directory);
        directory.group_changes = vec![retire(0)];
    };
    restart(&mut rig, 0..3);
    rig.kill(2);
    rig.nodes[2].store = MemoryStore::default();
    restart(&mut rig, 1..3);
    rig.kill(1);
    rig.publish(channel.commitment(1));
    rig.mine(3);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_tower_that_once_lacked_room_for_a_copy_says_so_when_it_has_caught_up() {
    let mut rig = Rig::new(2);
    rig.kill(1);
    let (closed, open) = (rig.open_channel(), rig.open_channel());
    rig.cover(&closed, &[closed.penalty(0)]);
    rig.cover(&open, &[open.penalty(0)]);
    rig.quotas.disk_bytes = 664;
    rig.start(1);
    assert_eq!(rig.records(1), 1);
    // The burial of one channel makes room for the other.
    rig.publish(closed.commitment(2));
    rig.mine(BURY_BLOCKS + 5);
    rig.now_ms += 2 * 60 * 60 * 1000;
    rig.mine(5);
    assert_eq!([rig.records(0), rig.records(1)], [1, 1]);
    assert!(rig.nodes[1].tower.as_ref().unwrap().status(0).is_refilled);
}

/// Its own shelf becomes the heavier before it has reached back to the mate's first records.
#[test]
fn a_refill_reaches_back_to_a_full_mates_oldest_record() {
    let mut rig = Rig::new(2);
    let channel = rig.open_channel();
    rig.kill(0);
    rig.cover(&channel, &[channel.penalty(0), junk(998), junk(999)]);
    rig.kill(1);
    rig.start(0);
    rig.cover(&channel, &[junk(1000), junk(1001)]);
    rig.quotas.disk_bytes = 0;
    rig.start(1);
    assert_eq!([rig.records(0), rig.records(1)], [5, 3]);
}

fn retire(group: u16) -> GroupChange {
    GroupChange { group: GroupId(group), to: GroupStatus::Retiring }
}

/// Three groups of two. Phones spill, repeat themselves and skip states, while towers go down and
/// come back on old or empty disks. Then two groups are retired in turn.
#[test]
fn random_uploads_outlast_lost_disks_and_two_retirements() {
    let seeds = std::env::var("SEEDS").map_or(10, |it| it.parse().unwrap());
    for case in 0..seeds {
        let mut random = ChaCha8Rng::seed_from_u64(case);
        let mut rig = Rig::new(6);
        fn pair_up(directory: &mut tallyfern_wire::directory::Directory) {
            directory.towers.iter_mut().for_each(|it| it.group = GroupId(it.id.0 / 2));
        }
        let restart = |rig: &mut Rig, towers: std::ops::Range<usize>| {
            (0..6).for_each(|tower| rig.kill(tower));
            towers.for_each(|tower| rig.start(tower));
            rig.mine(5);
        };
        rig.regroup = pair_up;
        restart(&mut rig, 0..6);
        let tag = |phone: usize| Tag(*seed("tag", phone).0.first_chunk().unwrap());
        let uploaders = [0, 1, 2]
            .map(|phone| [0, 1, 2, 3, 4, 5].map(|it| Uploader::new(tag(phone), phone, 0, it)));
        let mut phones = [(); 3].map(|()| (RecordHash::START, Vec::<Record>::new(), 0));
        let (mut acknowledged, mut backups) =
            (Vec::new(), [(); 6].map(|()| MemoryStore::default()));
        for _ in 0..120 {
            let (phone, tower) = (random.random_range(0..3), random.random_range(0..6));
            let (before, owed, next) = &mut phones[phone];
            for _ in 0..random.random_range(0..20).min(64 - 1 - owed.len()) {
                *next += random.random_range(1..3);
                let bytes = random.random::<[u8; 32]>().repeat(if case % 2 == 0 { 3 } else { 25 });
                owed.push(Record { state: *next, kind: RecordKind::Penalty, bytes });
            }
            let claim = random.random_bool(0.3).then(|| junk_claim(*next + 1, u32::MAX));
            let records = Vec::from_iter(owed.iter().cloned().chain(claim));
            if rig.nodes[tower].tower.is_none() {
                rig.start(tower);
            } else if !records.is_empty() {
                let uploader = &uploaders[phone][tower];
                assert_eq!(
                    rig.ask(tower, &uploader.seal(&uploader.stamp(*before, &records))),
                    Good
                );
                acknowledged.extend(owed.iter().cloned());
                if random.random_bool(0.5) {
                    *before = before.then_all(&tag(phone), &std::mem::take(owed));
                }
            }
            let other = random.random_range(0..6);
            match random.random_range(0..20) {
                0..4 => rig.kill(other),
                4..8 => rig.mine(1),
                8 => {
                    backups[other] = MemoryStore::default();
                    let all =
                        rig.nodes[other].store.contents().into_iter().map(|(k, v)| (k, Some(v)));
                    backups[other].write(&all.collect()).unwrap();
                }
                9 => {
                    restart(&mut rig, 0..6);
                    rig.kill(other);
                    rig.nodes[other].store = std::mem::take(&mut backups[other]);
                    rig.kill(other ^ 1);
                    rig.start(other);
                }
                _ => {}
            }
        }
        restart(&mut rig, 0..6);
        rig.regroup = |directory| {
            pair_up(directory);
            directory.group_changes = vec![retire(0)];
        };
        restart(&mut rig, 0..6);
        rig.regroup = |directory| {
            pair_up(directory);
            let removal =
                GroupChange { group: GroupId(0), to: GroupStatus::Retired { kept_ppm: 0 } };
            directory.group_changes = vec![retire(0), removal, retire(1)];
        };
        restart(&mut rig, 2..6);
        rig.kill(5);
        rig.nodes[5].store = MemoryStore::default();
        restart(&mut rig, 4..6);
        for tower in [4, 5] {
            let held = std::collections::BTreeSet::from_iter(
                rig.nodes[tower].store.contents().into_values(),
            );
            let lost = acknowledged.iter().find(|it| !held.contains(&it.bytes));
            assert_eq!(lost.map(|it| it.state), None, "seed {case}, tower {tower}");
        }
    }
}
