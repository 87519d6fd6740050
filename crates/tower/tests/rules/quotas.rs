//! A full tower refuses clearly, acknowledges nothing falsely, and keeps punishing.

use tallyfern_admin::TowerStatus;
use tallyfern_net::Event;
use tallyfern_tower::{Input, Quotas};
use tallyfern_wire::envelope::Finding::{self, Full, Good};
use tallyfern_wire::tower::{Grant, ToTower};
use tallyfern_wire::{Tag, codec};

use crate::rig::{RELAY, Rig};
use crate::support::network::seed;
use crate::support::phone::{Uploader, junk};

/// Uploads until the tower refuses, and returns how many records it took.
fn fill(rig: &mut Rig, channel: u8, relay: u16) -> u64 {
    let phone = Uploader::new(Tag([channel; 16]), channel.into(), relay, 0);
    rig.accept(0, RELAY, seed("relay", relay.into()).link_key().public());
    let taken = (0..).find(|&state| rig.ask(0, &phone.upload(&[junk(state)])) != Good).unwrap();
    assert_eq!(rig.ask(0, &phone.upload(&[junk(taken)])), Full);
    assert_eq!(rig.ask(0, &phone.upload(&[junk(0)])), if taken > 0 { Good } else { Full });
    taken
}

#[test]
fn a_ticket_a_relay_and_the_disk_each_have_a_limit_that_outlasts_a_restart() {
    let quotas = Quotas { ticket_bytes: 2800, relay_bytes: 4300, disk_bytes: 6600 };
    let mut rig = Rig::with_quotas(1, quotas);
    // Each relay's last record is in its reserve.
    assert_eq!([fill(&mut rig, 1, 0), fill(&mut rig, 2, 0)], [10, 6]);
    rig.kill(0);
    rig.start(0);
    assert_eq!([fill(&mut rig, 3, 0), fill(&mut rig, 4, 1)], [0, 8]);
    assert_eq!(rig.records(0), 24);
}

#[test]
fn records_that_cost_nothing_leave_the_end_of_each_quota_to_those_that_are_earned() {
    let limits = [
        Quotas { relay_bytes: 20_000, ..Quotas::UNLIMITED },
        Quotas { disk_bytes: 20_000, ..Quotas::UNLIMITED },
    ];
    // The link is the first relay's, so its word does not count for the second's tickets.
    for (quotas, relay) in limits.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut rig = Rig::with_quotas(1, quotas);
        let stranger = Uploader::new(Tag([9; 16]), 9, relay, 0);
        let mut upload = |state| {
            let mut question = stranger.upload(&[junk(state)]);
            let ToTower::Upload { is_earned, .. } = &mut question.message else { unreachable!() };
            *is_earned = relay == 1;
            rig.ask(0, &question)
        };
        assert!((0..1000).any(|state| upload(state) == Full));
        assert_eq!(upload(0), Good, "a repeat needs no room");
        assert!(fill(&mut rig, 1, relay) >= 8);
    }
}

#[test]
fn a_relays_own_uploaders_do_not_keep_the_phone_out() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    for number in 100..140 {
        let relay = Uploader::new(channel.terms.tag(), number, 0, 0);
        assert_eq!(rig.ask(0, &relay.upload(&[junk(0)])), Good);
    }
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.publish(channel.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_tower_that_is_short_of_disk_refuses_records_but_acts_on_old_and_late_ones() {
    let mut rig = Rig::new(1);
    let (early, late) = (rig.open_channel(), rig.open_channel());
    rig.cover(&early, &[early.penalty(0)]);
    rig.tell(0, Input::DiskSpace { low: true });
    assert_eq!(rig.upload(0, &late, &[late.penalty(0)]), Full);
    assert_eq!(rig.ask(0, &late.uploader(0).ask()), Good);
    rig.publish(early.commitment(0));
    rig.publish(late.commitment(0));
    assert_eq!(rig.upload(0, &late, &[late.penalty(0)]), Full);
    rig.mine(1);
    assert!(rig.is_avenged(&early) && rig.is_avenged(&late));

    rig.tell(0, Input::DiskSpace { low: false });
    assert_eq!(upload_another(&mut rig), Good);
}

fn upload_another(rig: &mut Rig) -> Finding {
    rig.ask(0, &Uploader::new(Tag([1; 16]), 9, 0, 0).upload(&[junk(0)]))
}

#[test]
fn after_a_failed_write_nothing_is_acknowledged_and_penalties_still_go_out() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.nodes[0].slow_disk = true;
    let lost = channel.uploader(0).upload(&[channel.penalty(1)]);
    rig.send(0, &lost);
    rig.tell(0, Input::WriteFailed);
    rig.tell(0, Input::DiskSpace { low: false });
    rig.settle();
    assert_eq!(rig.answer(0, &lost), Some(Full));
    assert_eq!([rig.ask(0, &lost), upload_another(&mut rig)], [Full, Full]);
    rig.publish(channel.commitment(0));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_mate_catches_up_past_a_quota_for_records() {
    let catches_up = |relay_bytes| {
        let quotas = Quotas { ticket_bytes: 8000, relay_bytes, ..Quotas::UNLIMITED };
        let mut rig = Rig::with_quotas(2, quotas);
        rig.kill(0);
        assert_eq!(rig.ask(1, &Uploader::new(Tag([9; 16]), 9, 0, 1).upload(&[junk(0)])), Good);
        rig.kill(1);
        rig.start(0);
        assert!(fill(&mut rig, 1, 0) > 0);
        rig.start(1);
        rig.mine(30);
        rig.nodes[1].tower.as_ref().unwrap().status(rig.now_ms).is_refilled
    };
    assert!(catches_up(u64::MAX), "it has room");
    assert!(catches_up(4300), "the tower has not caught up");
}

/// The second tower is away while the first takes what `upload` gives it.
fn after_an_absence(upload: impl FnOnce(&mut Rig)) -> (Rig, TowerStatus) {
    let mut rig = Rig::with_quotas(2, Quotas { disk_bytes: 40_000, ..Quotas::UNLIMITED });
    rig.kill(1);
    upload(&mut rig);
    rig.start(1);
    rig.mine(30);
    let status = rig.nodes[1].tower.as_ref().unwrap().status(rig.now_ms);
    (rig, status)
}

fn fill_with_a_grant(rig: &mut Rig) {
    let grant = ToTower::Grant(Grant { tag: Tag([1; 16]), diary: None, is_renewal: false });
    rig.tell(0, Input::Link(Event::Frame { connection: RELAY, bytes: codec::encode(&grant) }));
    fill(rig, 1, 0);
}

#[test]
fn a_mate_catches_up_with_every_relays_reserve_past_the_disks_quota() {
    let (rig, status) = after_an_absence(|rig| _ = [fill(rig, 1, 0), fill(rig, 2, 1)]);
    assert!(status.is_refilled && status.record_bytes > 40_000);
    assert_eq!(rig.records(1), rig.records(0));
}

#[test]
fn copies_pass_the_disks_quota_by_a_quarter_at_most_and_leave_the_reserve() {
    let (mut rig, status) = after_an_absence(fill_with_a_grant);
    assert!((45_000..=50_000).contains(&status.record_bytes));
    let phone = Uploader::new(Tag([9; 16]), 9, 0, 1);
    assert!((0..5).all(|state| rig.ask(1, &phone.upload(&[junk(state)])) == Good));
}

#[test]
#[should_panic(expected = "the tower has not caught up")]
fn a_mate_catches_up_with_grants_that_are_over_a_quarter_past_the_disks_quota() {
    assert!(after_an_absence(fill_with_a_grant).1.is_refilled, "the tower has not caught up");
}
