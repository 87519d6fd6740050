//! The towers of a group end up with the same records.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{Input, MemoryStore, Quotas};
use tallyfern_wire::envelope::Finding::Good;
use tallyfern_wire::envelope::{Record, RecordKind};
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::{GroupId, Tag, TowerId};

use crate::rig::Rig;
use crate::support::network::seed;
use crate::support::phone::{CLAIMED, Uploader, junk, junk_claim};

fn upload(rig: &mut Rig, tower: usize, channel: usize, records: &[Record]) {
    let tag = Tag(*seed("tag", channel).0.first_chunk().unwrap());
    let uploader = Uploader::new(tag, channel, 0, tower);
    for envelope in records.chunks(64) {
        assert_eq!(rig.ask(tower, &uploader.upload(envelope)), Good);
    }
}

#[test]
fn an_empty_or_old_disk_refills_and_then_punishes_alone() {
    for empty in [true, false] {
        let mut rig = Rig::new(2);
        let channel = rig.open_channel();
        rig.cover(&channel, &[channel.penalty(0)]);
        let old = rig.nodes[1].store.backup();
        rig.cover(&channel, &[channel.penalty(1)]);
        (0..600).for_each(|other| upload(&mut rig, 0, other, &[junk(0)]));
        upload(&mut rig, 0, 600, &Vec::from_iter((0..3000).map(junk)));
        rig.mine(2);
        rig.kill(1);
        rig.nodes[1].store = if empty { MemoryStore::default() } else { old };
        rig.start(1);
        assert_eq!(rig.records(1), 3602);
        rig.kill(0);
        rig.publish(channel.commitment(1));
        rig.mine(1);
        assert!(rig.is_avenged(&channel));
    }
}

#[test]
fn an_empty_tower_gets_each_record_from_about_one_of_its_three_mates() {
    const CHANNELS: usize = 2048;
    let (mut rig, record) = (Rig::new(4), Record { bytes: vec![7; 1000], ..junk(0) });
    (0..CHANNELS).for_each(|channel| upload(&mut rig, 0, channel, std::slice::from_ref(&record)));
    rig.mine(2);
    for tower in [3, 1] {
        rig.kill(tower);
        (rig.nodes[tower].store, rig.bytes_between_towers) = (MemoryStore::default(), 0);
        rig.start(tower);
        assert_eq!(rig.records(tower), CHANNELS as u64);
        // With the lists, and the stamp and the ticket of each.
        let each = rig.bytes_between_towers / CHANNELS;
        assert!(each < 2 * record.bytes.len(), "{each} bytes for each record");
    }
}

#[test]
fn a_refill_slows_to_a_trickle_while_the_store_lags_and_uploads_go_on() {
    let mut rig = Rig::new(2);
    rig.kill(1);
    upload(&mut rig, 0, 0, &Vec::from_iter((0..20_000).map(junk)));
    rig.nodes[1].store.set_behind(true);
    rig.start(1);
    rig.mine(3);
    upload(&mut rig, 1, 1, &[junk(0)]);
    assert!((2..10_000).contains(&rig.records(1)), "it has {}", rig.records(1));
    rig.nodes[1].store.set_behind(false);
    rig.settle();
    assert_eq!(rig.records(1), 20_001);
}

#[test]
fn days_left_follow_new_records_through_a_restart_and_not_a_refill() {
    let mut rig = Rig::with_quotas(2, Quotas { disk_bytes: 1 << 30, ..Quotas::UNLIMITED });
    let status = |rig: &Rig, at: usize| rig.nodes[at].tower.as_ref().unwrap().status(rig.now_ms);
    rig.mine(1);
    upload(&mut rig, 0, 0, &Vec::from_iter((0..1000).map(junk)));
    assert_eq!(status(&rig, 0).days_left, None, "it is too early to say");
    (0..2).for_each(|tower| rig.kill(tower));
    rig.nodes[1].store = MemoryStore::default();
    (0..2).for_each(|tower| rig.start(tower));
    // A twentieth of a day.
    rig.mine(2160);
    let used = status(&rig, 0).record_bytes;
    assert_eq!(status(&rig, 0).days_left, Some(((1 << 30) - used) / (20 * used)));
    assert_eq!((rig.records(1), status(&rig, 1).days_left), (1000, None));
}

#[test]
fn a_mates_copy_of_a_claim_is_not_late_and_is_acted_on() {
    let mut rig = Rig::new(2);
    let channel = rig.open_channel();
    rig.kill(1);
    rig.cover(&channel, &[channel.claim(1, 3)]);
    rig.mine(5);
    rig.kill(0);
    rig.start(1);
    rig.publish(channel.commitment(1));
    rig.boot(0);
    rig.settle();
    rig.kill(0);
    rig.mine(1);
    assert_eq!(rig.phone_money(&channel), CLAIMED);
}

#[test]
fn towers_that_each_miss_uploads_at_random_agree_in_the_end() {
    for run in 0..10 {
        let (mut rig, mut random) = (Rig::new(3), ChaCha8Rng::seed_from_u64(run));
        let (mut places, mut penalties) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..150 {
            let (channel, state) = (random.random_range(0..4), random.random_range(0..60));
            let record = if random.random() { junk(state) } else { junk_claim(state, 9999) };
            places.insert((channel, state));
            penalties.extend((record.kind == RecordKind::Penalty).then_some((channel, state)));
            upload(&mut rig, random.random_range(0..3), channel, &[record]);
            match random.random_range(0..40) {
                0 => rig.mine(1),
                tower @ 1..=3 => {
                    rig.kill(tower - 1);
                    rig.start(tower - 1);
                }
                _ => {}
            }
        }
        rig.mine(5);
        for tower in 0..3 {
            assert_eq!(rig.records(tower), places.len() as u64, "run {run}");
            let rows = rig.nodes[tower].store.contents();
            for state in 0..60 {
                let held = rows.values().filter(|row| **row == junk(state).bytes).count();
                assert_eq!(held, penalties.iter().filter(|it| it.1 == state).count(), "run {run}");
            }
        }
    }
}

#[test]
fn towers_that_agree_copy_nothing_and_one_missed_record_costs_little() {
    let mut rig = Rig::new(2);
    let mut bytes_to_agree = |states: std::ops::Range<u64>, towers: &[usize]| {
        let before = rig.bytes_between_towers;
        let records: Vec<_> = states.map(junk).collect();
        towers.iter().for_each(|&tower| upload(&mut rig, tower, 0, &records));
        rig.mine(3);
        assert_eq!(rig.records(0), rig.records(1));
        rig.bytes_between_towers - before
    };
    assert!(bytes_to_agree(0..2000, &[0, 1]) < 300);
    assert!(bytes_to_agree(2001..2005, &[0, 1]) < 300);
    assert!(bytes_to_agree(2000..2001, &[0]) < 3000);
}

#[test]
fn nobody_outside_the_group_can_list_records() {
    let mut rig = Rig::new(2);
    upload(&mut rig, 0, 0, &[junk(0)]);
    let connection = ConnectionId(1);
    rig.accept(0, connection, seed("tower", 2).link_key().public());
    rig.tell(0, Input::Link(Event::Frame { connection, bytes: vec![0] }));
    rig.settle();
    assert_eq!(rig.closed, [connection]);
}

#[test]
fn a_tower_says_that_it_has_refilled_only_once_it_has_heard_from_every_mate() {
    let mut rig = Rig::new(3);
    let is_refilled = |rig: &Rig| rig.nodes[0].tower.as_ref().unwrap().status(0).is_refilled;
    rig.kill(1);
    upload(&mut rig, 2, 0, &[junk_claim(7, 99)]);
    rig.kill(2);
    rig.kill(0);
    rig.nodes[0].store = MemoryStore::default();
    rig.start(0);
    rig.start(1);
    assert!(!is_refilled(&rig));
    rig.start(2);
    rig.kill(2);
    assert!(is_refilled(&rig) && rig.records(0) == 1);
}

#[test]
fn heirs_share_a_retiring_towers_records_and_say_so_only_once_all_are_on_their_disks() {
    let mut rig = Rig::new(3);
    [1, 2].into_iter().for_each(|heir| rig.kill(heir));
    (0..600).for_each(|channel| upload(&mut rig, 0, channel, &[junk(0)]));
    upload(&mut rig, 0, 600, &Vec::from_iter((0..3000).map(junk)));
    rig.regroup = |directory| {
        directory.towers.iter_mut().for_each(|tower| tower.group = GroupId(tower.id.0));
        directory.group_changes =
            vec![GroupChange { group: GroupId(0), to: GroupStatus::Retiring }];
    };
    rig.kill(0);
    rig.start(0);
    let has_inherited = |rig: &Rig| {
        [1, 2].map(|heir| {
            rig.nodes[heir].tower.as_ref().unwrap().status(0).inherited_from == [TowerId(0)]
        })
    };

    rig.nodes[1].slow_disk = true;
    rig.start(1);
    rig.quotas.disk_bytes = 10_000;
    rig.start(2);
    rig.mine(3);
    assert_eq!(has_inherited(&rig), [false, false]);

    (rig.nodes[1].slow_disk, rig.quotas) = (false, Quotas::UNLIMITED);
    rig.kill(2);
    rig.start(2);
    assert_eq!(has_inherited(&rig), [true, true]);
    assert_eq!(rig.records(1) + rig.records(2), 3600);
    assert!(rig.records(1).min(rig.records(2)) > 250);
}
