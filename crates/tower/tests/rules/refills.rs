//! A tower is refilled only once it has the claim records that its mates have no key for yet.

use tallyfern_tower::MemoryStore;
use tallyfern_wire::Height;
use tallyfern_wire::envelope::Finding;

use crate::rig::Rig;
use crate::support::gated::{gate, gated};
use crate::support::phone::CLAIMED;

fn is_refilled(rig: &Rig, tower: usize) -> bool {
    rig.nodes[tower].tower.as_ref().unwrap().stats().is_refilled
}

fn empty(rig: &mut Rig, tower: usize) {
    rig.kill(tower);
    rig.nodes[tower].store = MemoryStore::default();
}

/// Runs `meanwhile` in each second that it takes.
#[track_caller]
fn await_refill(rig: &mut Rig, tower: usize, mut meanwhile: impl FnMut(&mut Rig)) {
    for _ in 0..40 {
        if is_refilled(rig, tower) {
            return;
        }
        meanwhile(rig);
        rig.mine(1);
    }
    panic!("it is never refilled");
}

#[test]
fn a_claim_outlasts_the_replacement_of_each_tower_once_the_last_is_refilled() {
    for towers in 3..=5 {
        let mut rig = Rig::new(towers);
        let channel = rig.open_channel();
        rig.mine(1);
        rig.cover(&channel, &[gate(&channel, channel.claim(1, Height::MAX), 0..towers)]);
        for tower in 0..towers {
            empty(&mut rig, tower);
            rig.start(tower);
            await_refill(&mut rig, tower, |_| {});
        }
        rig.publish(channel.commitment(1));
        rig.mine(4);
        assert_eq!(rig.phone_money(&channel), CLAIMED, "with {towers} towers");
    }
}

#[test]
fn a_tower_that_puts_an_offer_off_is_not_refilled() {
    let mut rig = Rig::new(3);
    let channel = rig.open_channel();
    rig.mine(1);
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    for tower in [0, 2] {
        empty(&mut rig, tower);
        rig.boot(tower);
    }
    for _ in 0..20 {
        rig.now_ms += 1000;
        rig.settle();
    }
    assert!(!is_refilled(&rig, 0), "it has no chain, and so has taken no offer");
    await_refill(&mut rig, 0, |_| {});
    assert_eq!(rig.records(0), 1);
}

#[test]
fn later_claims_and_revoked_ones_and_junk_keep_no_refill_from_ending() {
    let mut rig = Rig::new(3);
    let [revoked, junk] = [(); 2].map(|()| rig.open_channel());
    rig.mine(1);
    rig.cover(&revoked, &[revoked.penalty(0), gated(&revoked)]);
    assert_eq!(rig.upload(1, &junk, &[gate(&junk, junk.claim(1, 999), 3..6)]), Finding::Good);
    empty(&mut rig, 0);
    rig.start(0);
    assert!(!is_refilled(&rig, 0));
    rig.cover(&revoked, &[revoked.penalty(1)]);
    await_refill(&mut rig, 0, |rig| {
        let later = rig.open_channel();
        assert_eq!(rig.upload(1, &later, &[gated(&later)]), Finding::Good);
    });
}
