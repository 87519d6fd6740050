//! A restore tells each payment's true end, once, whatever it reaches first.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, World};
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wire::codec;
use tallyfern_wire::diary::Excerpt;

use super::{DAY, pay, restore_and_stay, stall_pages, stay, towers_of};
use crate::diaries::{OTHER, OWNER, PHONE, history, world};
use crate::{AMOUNT, hold, shown, visit};

/// The lines for which an app gets the event `elsewhere`.
fn told_elsewhere(world: &World) -> usize {
    let lines = world.env.phone_stores[OWNER].payments.values().zip(history(world));
    let ended = lines.filter(|(it, _)| !it.is_open() && !it.is_unspent_note());
    ended.filter(|(_, (_, stage, _))| stage == "Elsewhere").count()
}

fn stay_without_towers(world: &mut World) {
    towers_of(0).for_each(|tower| world.kill(tower, Death::Crash));
    stay(world, OWNER, 40_000);
    towers_of(0).for_each(|tower| world.start(tower, Disk::Kept));
    world.run_for(8000);
}

/// The phone gets `count` pages, as if its coverage had ended after a portion of that size.
fn read_first_pages(world: &mut World, count: usize) {
    let has_read = Rc::new(Cell::new(false));
    let seen = has_read.clone();
    world.tap(move |frame, _| {
        if !matches!((frame.from, frame.to), (Party::Tower(_), PHONE)) {
            return Action::Pass;
        }
        if seen.get() {
            return Action::Drop;
        }
        if let Ok(mut excerpt) = codec::decode_padded::<Excerpt>(&frame.bytes)
            && excerpt.pages.len() > count
        {
            excerpt.next = Some(excerpt.pages[count].id);
            excerpt.pages.truncate(count);
            frame.bytes = codec::encode(&excerpt);
            seen.set(true);
        }
        Action::Pass
    });
    stay(world, OWNER, 2000);
    assert!(has_read.get(), "the diary is shorter than that");
    world.remove_taps();
}

#[test]
fn a_half_read_diary_ends_no_finished_payment_as_elsewhere() {
    for count in 1..8 {
        let mut world = world();
        for _ in 0..3 {
            hold(&mut world, OTHER, OWNER, DAY);
            pay(&mut world);
        }
        let before = history(&world);
        world.restore_from_seed(OWNER);
        read_first_pages(&mut world, count);
        stay_without_towers(&mut world);
        stay(&mut world, OWNER, 60_000);
        assert_eq!(told_elsewhere(&world), 0, "told as elsewhere after {count} pages");
        assert_eq!(history(&world).len(), before.len(), "a second line after {count} pages");
    }
}

/// Copies the file, lets the original `go_on` and finish its orders, and restores the copy in place.
fn restore_copy_after(world: &mut World, go_on: impl FnOnce(&mut World)) {
    let copy = world.env.phone_stores[OWNER].clone();
    go_on(world);
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| stay(world, phone, 30_000));
    world.run_copy(OWNER, copy);
    world.take_over(OWNER);
    stay(world, OWNER, 60_000);
    assert_eq!(shown!(world, OWNER, Restored), 1);
}

#[test]
fn a_restored_copy_tells_no_elsewhere_for_a_queued_payment_that_was_delivered_since() {
    let mut world = world();
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    restore_copy_after(&mut world, |_| {});
    assert!(history(&world).iter().any(|it| it.1.starts_with("Delivered")));
    assert_eq!(told_elsewhere(&world), 0, "told as elsewhere");
}

#[test]
fn a_restored_copy_learns_that_its_queued_payment_was_cancelled_since() {
    let (mut world, mut before) = (world(), Vec::new());
    let id = world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    restore_copy_after(&mut world, |world| {
        world.cancel(OWNER, id);
        stay(world, OWNER, 5000);
        before = history(world);
    });
    assert!(before[0].1.contains("Cancelled"), "{before:?}");
    assert_eq!(history(&world), before, "its end has changed");
}

#[test]
fn a_restored_copy_learns_that_its_withdrawal_was_paid_since() {
    let mut world = world();
    world.withdraw(OWNER, AMOUNT).unwrap();
    restore_copy_after(&mut world, |_| {});
    assert_eq!(world.ledger().coins(&world.bank_key(OWNER)).len(), 1);
    let lines = world.env.phone_stores[OWNER].transfers.values();
    let ends =
        Vec::from_iter(lines.filter(|it| it.amount.unsigned_abs() == AMOUNT).map(|it| &it.status));
    assert_eq!(ends, [&TransferStatus::Withdrawn], "its end has changed");
}

/// The original sends the copy's queued payment, settles it, and is lost with no page of its end.
fn restore_copy_of_a_sender(mut world: World) {
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    let copy = world.env.phone_stores[OWNER].clone();
    [OWNER, OTHER].into_iter().for_each(|phone| stay(&mut world, phone, 5000));
    assert_eq!(shown!(world, OTHER, Received), 1);
    stall_pages(&mut world);
    stay(&mut world, OWNER, 20_000);
    world.remove_taps();
    world.run_copy(OWNER, copy);
    world.take_over(OWNER);
    stay(&mut world, OWNER, 120_000);
    let lines = history(&world);
    assert!(lines.iter().any(|it| it.1.starts_with("Delivered")), "no delivery in {lines:?}");
}

#[test]
fn a_restored_copy_hears_of_the_delivery_of_a_payment_that_it_had_only_queued() {
    restore_copy_of_a_sender(world());
}

#[test]
fn a_restored_copy_hears_of_the_delivery_of_a_queued_payment_with_no_page() {
    let mut world = world();
    stall_pages(&mut world);
    restore_copy_of_a_sender(world);
}

#[test]
fn a_delivered_sale_is_not_told_as_elsewhere_though_an_earlier_restore_had_no_towers() {
    let mut world = world();
    world.keep_purse(OWNER, 1000, 2000, None).unwrap();
    visit(&mut world, OWNER);
    world.pay_from_purse(OWNER, OTHER, 325).unwrap();
    stay(&mut world, OWNER, 3000);
    world.restore_from_seed(OWNER);
    stay_without_towers(&mut world);
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| stay(&mut world, phone, 10_000));
    assert!(shown!(world, OWNER, Delivered) > 0 && told_elsewhere(&world) == 0);
    restore_and_stay(&mut world);
    assert_eq!(told_elsewhere(&world), 0, "told as elsewhere");
}

#[test]
fn a_restore_with_no_towers_keeps_its_relays_proof_of_a_delivery() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, DAY);
    [OWNER, OTHER].into_iter().for_each(|phone| stay(&mut world, phone, 3000));
    stall_pages(&mut world);
    stay(&mut world, OWNER, 20_000);
    let before = history(&world);
    assert!(before[0].1.starts_with("Delivered"), "{before:?}");
    world.restore_from_seed(OWNER);
    world.remove_taps();
    stay_without_towers(&mut world);
    stay(&mut world, OWNER, 120_000);
    assert_eq!(history(&world), before, "the delivery is forgotten");
}

#[test]
fn an_old_image_of_the_handset_does_not_call_a_delivered_payment_rejected() {
    let mut world = world();
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    let image = world.image(OWNER);
    stay(&mut world, OWNER, 5000);
    restore_and_stay(&mut world);
    stay(&mut world, OTHER, 5000);
    assert_eq!((shown!(world, OTHER, Received), shown!(world, OWNER, Rejected)), (1, 0));
    world.run_image(OWNER, image);
    stay(&mut world, OWNER, 10_000);
    assert_eq!(shown!(world, OWNER, Rejected), 0, "told as rejected: {:?}", history(&world));
}

#[test]
fn a_restore_that_pauses_reads_what_the_old_phone_has_written_meanwhile() {
    let mut world = world();
    hold(&mut world, OWNER, OTHER, DAY);
    let old = world.image(OWNER);
    world.restore_from_seed(OWNER);
    world.partition(&[&[PHONE], &[Party::Replica(0, 0), Party::Replica(1, 0)]]);
    stay(&mut world, OWNER, 3000);
    world.heal();
    let new = world.image(OWNER);
    world.run_image(OWNER, old);
    hold(&mut world, OTHER, OWNER, DAY);
    pay(&mut world);
    stay(&mut world, OWNER, 20_000);
    let before = history(&world);
    world.run_image(OWNER, new);
    stay(&mut world, OWNER, 60_000);
    assert_eq!(history(&world), before);
    assert!(world.wallet(OWNER).doubts().is_empty());
}

#[test]
fn a_restore_that_reads_its_diary_late_leaves_a_later_restores_channel_alone() {
    let mut world = world();
    pay(&mut world);
    world.restore_from_seed(OWNER);
    stay_without_towers(&mut world);
    let earlier = world.image(OWNER);
    restore_and_stay(&mut world);
    let funding = world.wallet(OWNER).channel().unwrap().terms().funding;
    world.run_image(OWNER, earlier);
    world.partition(&[&[PHONE], &[Party::Replica(0, 0), Party::Replica(1, 0)]]);
    stay(&mut world, OWNER, 60_000);
    let mut closes = world.wallet(OWNER).closes();
    assert!(closes.all(|(it, _)| it.terms().funding != funding), "it closes the later channel");
}
