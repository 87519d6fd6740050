//! An old image of a whole phone publishes nothing that a later copy has revoked, with every server
//! honest (R8).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, ReadOnly};
use tallyfern_wire::GroupId;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::tower::ToTower;

use crate::groups::{grow, remove, retire};
use crate::scene::*;

/// So that their diaries have several orders of the groups.
const PHONES: usize = 6;

fn pay(world: &mut World, phone: usize) {
    world.pay(phone, (phone + 1) % world.env.phone_stores.len(), 5000, Expiry::After(FAR)).unwrap();
}

fn state(world: &World, phone: usize) -> u64 {
    own_channel(world, phone).publishable().state.number
}

fn close(world: &mut World, phone: usize) {
    // One that has been shown up already refuses.
    world.close(phone).ok();
    world.wake(phone);
    world.run_for(20_000);
    world.sleep(phone);
}

fn is_shown_up(world: &World, phone: usize) -> bool {
    world.wallet(phone).read_only() == Some(ReadOnly::Outdated)
        && world.env.history.commitments.is_empty()
}

/// `wakes` are those before the image is taken and after it, each with its number of frames.
/// Tells whether the relay had the secret of the image's state.
fn close_after_cuts(mut world: World, phone: usize, wakes: [u32; 2]) -> bool {
    let wake = |world: &mut World, frames| {
        pay(world, PAYER);
        if phone == PAYEE {
            visit(world, PAYER);
        }
        world.wake(phone);
        world.cut_after(phone, frames);
        world.run_for(3000);
        world.sleep(phone);
    };
    wake(&mut world, wakes[0]);
    let (image, old) = (world.image(phone), state(&world, phone));
    wake(&mut world, wakes[1]);
    let is_revoked = world.hosted_channel(phone).their_secret(old).is_some();
    world.kill_relay(phone as u16);
    world.run_image(phone, image);
    close(&mut world, phone);
    assert!(!is_revoked || is_shown_up(&world, phone), "phone {phone}, {wakes:?}");
    is_revoked
}

#[test]
fn an_image_is_shown_up_wherever_a_later_wake_was_cut() {
    for (phone, before) in [(PAYER, 99), (PAYER, 4), (PAYER, 6), (PAYEE, 99), (PAYEE, 5)] {
        let cuts = (1..10)
            .filter(|&frames| close_after_cuts(World::new(shape(2)), phone, [before, frames]));
        assert!(cuts.count() > 0);
    }
}

#[test]
fn an_image_is_shown_up_though_its_relays_leader_died_as_the_later_wake_was_cut() {
    let mut revoked = 0;
    for frames in 1..10 {
        let mut world = World::new(Shape { replicas: 3, ..shape(2) });
        let (image, old) = (world.image(PAYER), state(&world, PAYER));
        pay(&mut world, PAYER);
        world.wake(PAYER);
        world.cut_after(PAYER, frames);
        world.run_for(1000);
        world.sleep(PAYER);
        world.kill(world.leader(0).unwrap(), Death::Crash);
        world.run_for(15_000);
        let is_revoked = world.hosted_channel(PAYER).their_secret(old).is_some();
        world.kill_relay(0);
        world.run_image(PAYER, image);
        close(&mut world, PAYER);
        assert!(!is_revoked || is_shown_up(&world, PAYER), "after {frames} frames");
        revoked += usize::from(is_revoked);
    }
    assert!(revoked > 0);
}

#[test]
fn an_image_is_shown_up_though_only_grants_have_room() {
    let world = || {
        let mut world = World::new(shape(2));
        visit(&mut world, PAYER);
        world.env.shape.tower_quotas.relay_bytes = 0;
        world.restart_towers();
        world.run_for(5000);
        world
    };
    assert!((1..10).filter(|&frames| close_after_cuts(world(), PAYER, [99, frames])).count() > 0);
}

#[test]
fn a_channel_that_was_made_after_a_regrouping_asks_only_its_own_groups_before_a_close() {
    let mut world = world();
    (0..5).for_each(|_| _ = grow(&mut world));
    visit(&mut world, PAYER);
    world.deposit(PAYER, 50_000).unwrap();
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Spliced { .. })));
    visit(&mut world, PAYER);
    world.kill_relay(0);
    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let groups = asked.clone();
    world.tap(move |frame, env| {
        if let (Party::Phone(PAYER), Party::Tower(tower)) = (frame.from, frame.to)
            && frame.messages().iter().any(|it| matches!(it, ToTower::Diary(_)))
        {
            groups.borrow_mut().insert(env.directory.towers[usize::from(tower)].group);
        }
        Action::Pass
    });
    close(&mut world, PAYER);
    assert_eq!(world.env.history.commitments.len(), 1);
    assert!(asked.borrow().len() <= 4, "it asks {asked:?}");
}

#[test]
fn a_file_whose_own_wake_was_cut_still_closes() {
    for frames in 1..10 {
        let mut world = world();
        pay(&mut world, PAYER);
        world.wake(PAYER);
        world.cut_after(PAYER, frames);
        world.run_for(3000);
        world.sleep(PAYER);
        world.kill_relay(0);
        close(&mut world, PAYER);
        assert_eq!(world.env.history.commitments.len(), 1, "{frames}");
    }
}

/// Every phone is an old image, whose later pages the first group has handed on to the second.
/// Two more groups have been opened since, and the relay is down.
fn images_after_regrouping() -> World {
    let mut world = World::new(Shape { phones: PHONES, relays: 1, ..shape(1) });
    (0..PHONES).for_each(|phone| visit(&mut world, phone));
    let images = Vec::from_iter((0..PHONES).map(|phone| world.image(phone)));
    for phone in 0..PHONES {
        pay(&mut world, phone);
        visit(&mut world, phone);
    }
    grow(&mut world);
    retire(&mut world, GroupId(0));
    remove(&mut world, GroupId(0));
    (0..2).for_each(|_| _ = grow(&mut world));
    images.into_iter().enumerate().for_each(|(phone, image)| world.run_image(phone, image));
    world.kill_relay(0);
    world
}

#[test]
fn an_image_is_shown_up_after_its_group_was_replaced_and_others_were_added() {
    for syncs_first in [false, true] {
        let mut world = images_after_regrouping();
        for phone in 0..PHONES {
            if syncs_first {
                world.wake(phone);
                world.run_for(60_000);
                world.sleep(phone);
            }
            close(&mut world, phone);
            assert!(is_shown_up(&world, phone), "phone {phone}, {syncs_first}");
        }
    }
}

#[test]
fn an_image_is_shown_up_as_it_leaves_an_abandoned_relay() {
    let mut world = images_after_regrouping();
    world.add_relay();
    world.set_status(0, RelayStatus::Abandoned);
    world.kill_relay(0);
    for phone in 0..PHONES {
        world.wake(phone);
        world.run_for(60_000);
        world.sleep(phone);
        assert!(is_shown_up(&world, phone), "phone {phone}");
    }
}
