//! A merchant's own sales fill the room that its diary has at the towers.

use tallyfern_tower::{Quotas, Store};
use tallyfern_wallet::phone::Obstacle;

use super::*;

const DAY: Expiry = Expiry::After(43_200);
const PRICE: u64 = 100;
/// With the longest memos they take about 100 KiB of a diary.
const SALES: usize = 400;
const BUYERS: [usize; 3] = [1, 3, 5];

fn market(towers: u16) -> World {
    World::new(Shape { phones: 6, towers, penalty_window: 60, ..Shape::default() })
}

fn set_quotas(world: &mut World, quotas: Quotas) {
    world.env.shape.tower_quotas = quotas;
    world.restart_towers();
    world.run_for(5000);
}

fn stay(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_for(15_000);
    world.sleep(phone);
}

/// The merchant has yet to collect them.
fn sell(world: &mut World, buyer: usize, first_id: u64) {
    let (invoice, memo) = (world.wallet(OWNER).invoice(), "x".repeat(140));
    let first = Order { id: 0, invoice, amount: PRICE, memo, expiry: DAY };
    let sales = (first_id..).take(SALES).map(|id| Order { id, ..first.clone() }).collect();
    world.with_wallet(buyer, |wallet| wallet.pay_all(sales)).unwrap();
    stay(world, buyer);
}

fn withdraws(world: &mut World) -> bool {
    let before = shown!(world, OWNER, Spliced);
    world.withdraw(OWNER, 50_000).unwrap();
    world.wake(OWNER);
    world.run_until(120_000, |world| shown!(world, OWNER, Spliced) > before)
}

fn restore_and_reopen(world: &mut World) {
    restore(world);
    let has_reopened = |world: &World| world.wallet(OWNER).balance().spendable > BALANCE / 2;
    assert!(world.run_until(300_000, has_reopened), "the restored wallet has no channel");
}

/// It has only its grants, and 1,200 sales to collect.
fn with_full_diary(towers: u16) -> World {
    let mut world = market(towers);
    BUYERS.into_iter().for_each(|buyer| sell(&mut world, buyer, 1));
    set_quotas(&mut world, Quotas { relay_bytes: 0, ..Quotas::UNLIMITED });
    (0..3).for_each(|_| stay(&mut world, OWNER));
    world
}

#[test]
fn a_diary_outgrows_the_bound_for_a_channels_records() {
    let mut world = market(3);
    set_quotas(&mut world, Quotas { ticket_bytes: 100_000, ..Quotas::UNLIMITED });
    for buyer in BUYERS {
        sell(&mut world, buyer, 1);
        stay(&mut world, OWNER);
    }
    assert!(withdraws(&mut world), "the withdrawal waits");
    restore_and_reopen(&mut world);
    assert_eq!(history(&world).len(), BUYERS.len() * SALES);
}

#[test]
fn a_merchant_stops_collecting_while_it_can_still_withdraw_and_be_restored() {
    let mut world = with_full_diary(3);
    assert!(withdraws(&mut world), "the withdrawal waits");
    let received = shown!(world, OWNER, Received);
    assert!((SALES..BUYERS.len() * SALES).contains(&received), "{received}");
    assert_eq!(world.wallet(OWNER).obstacle(), Some(Obstacle::DiaryFull));
    restore_and_reopen(&mut world);
    assert_eq!(history(&world).len(), received);
    assert!(withdraws(&mut world), "the restored wallet's withdrawal waits");
}

#[test]
fn a_merchant_whose_diary_was_full_goes_on_once_towers_have_room() {
    let mut world = with_full_diary(3);
    world.pay(OWNER, OTHER, AMOUNT, DAY).unwrap();
    world.wake(OWNER);
    world.run_for(15_000);
    assert_eq!(shown!(world, OWNER, Saved), 0, "it pays with no room for that");
    set_quotas(&mut world, Quotas::UNLIMITED);
    let has_all = |world: &World| shown!(world, OWNER, Received) == BUYERS.len() * SALES;
    assert!(world.run_until(120_000, |world| has_all(world) && world.wallet(OWNER).is_synced()));
    assert_eq!((shown!(world, OWNER, Saved), world.wallet(OWNER).obstacle()), (1, None));
}

#[test]
fn a_diary_that_is_full_at_one_group_goes_on_at_the_next() {
    let world = with_full_diary(6);
    assert_eq!(shown!(world, OWNER, Received), BUYERS.len() * SALES);
}

/// As a wallet of 0.9.0 could be left: towers have no room for its pages, not even a grant.
fn with_pages_refused() -> World {
    let mut world = market(3);
    sell(&mut world, OTHER, 1);
    for store in (0..3).map(|tower| world.tower_store(tower)) {
        let grants = store.range(b"Z".to_vec()..b"[".to_vec()).map(|it| (it.unwrap().0, None));
        store.write(&grants.collect()).unwrap();
    }
    set_quotas(&mut world, Quotas { relay_bytes: 0, ..Quotas::UNLIMITED });
    stay(&mut world, OWNER);
    world
}

fn assert_leaves(world: &mut World) {
    world.leave(OWNER).expect("it cannot leave");
    assert!(world.run_until(300_000, |world| world.wallet(OWNER).holdings().total() == 0));
}

#[test]
fn a_merchant_whose_pages_are_refused_is_told_why_and_can_leave() {
    let mut world = with_pages_refused();
    world.wake(OWNER);
    world.run_for(60_000);
    assert!(!world.wallet(OWNER).is_diary_stored(), "the case is not reached");
    assert_eq!(world.wallet(OWNER).obstacle(), Some(Obstacle::DiaryFull));
    assert_leaves(&mut world);
}

/// A firm that has only its grants pays wages until its diary is full.
fn firm_with_full_diary(towers: u16) -> World {
    let mut world = market(towers);
    hold(&mut world, OWNER, BUYERS[1], DAY);
    set_quotas(&mut world, Quotas { relay_bytes: 0, ..Quotas::UNLIMITED });
    hold(&mut world, OWNER, OTHER, DAY);
    let (invoice, memo) = (world.wallet(OTHER).invoice(), "x".repeat(140));
    let first = Order { id: 0, invoice, amount: PRICE, memo, expiry: DAY };
    let wages = (1000..)
        .take(1000 * usize::from(towers / 3))
        .map(|id| Order { id, ..first.clone() })
        .collect();
    world.with_wallet(OWNER, |wallet| wallet.pay_all(wages)).unwrap();
    (0..3).for_each(|_| stay(&mut world, OWNER));
    assert_eq!(world.wallet(OWNER).obstacle(), Some(Obstacle::DiaryFull));
    world
}

#[test]
fn a_full_diary_still_shows_an_old_image_up() {
    let mut world = firm_with_full_diary(3);
    let image = world.image(OWNER);
    [BUYERS[1], OWNER].into_iter().for_each(|phone| stay(&mut world, phone));
    assert_eq!(shown!(world, OWNER, Delivered), 1);
    world.kill_relay(0);
    world.run_image(OWNER, image);
    world.close(OWNER).unwrap();
    stay(&mut world, OWNER);
    assert_eq!(crate::closers(&world), [], "it publishes a revoked state");
}

#[test]
fn a_firm_whose_open_wages_fill_its_diary_is_restored_and_withdraws() {
    let mut world = firm_with_full_diary(3);
    restore_and_reopen(&mut world);
    assert!(withdraws(&mut world), "the withdrawal waits");
}

#[test]
fn a_merchant_whose_withdrawal_waits_for_room_can_leave() {
    let mut world = with_pages_refused();
    assert!(!withdraws(&mut world), "the case is not reached");
    assert_leaves(&mut world);
    assert_eq!(shown!(world, OWNER, Spliced), 0, "the withdrawal is paid after all");
}

#[test]
fn a_full_diary_goes_on_at_any_group_that_has_room_and_still_shows_an_old_image_up() {
    for group in 0..3 {
        let mut world = firm_with_full_diary(9);
        let (image, saved) = (world.image(OWNER), shown!(world, OWNER, Saved));
        world.env.shape.tower_quotas = Quotas::UNLIMITED;
        (3 * group..3 * group + 3).for_each(|tower| world.restart_tower(tower));
        (0..3).for_each(|_| stay(&mut world, OWNER));
        assert!(shown!(world, OWNER, Saved) > saved, "it has not found the room at {group}");
        world.kill_relay(0);
        world.run_image(OWNER, image);
        world.close(OWNER).unwrap();
        stay(&mut world, OWNER);
        assert_eq!(crate::closers(&world), [], "it publishes a revoked state");
    }
}

#[test]
fn a_firm_whose_restores_have_outgrown_its_grant_is_told_why_and_can_leave() {
    let mut world = firm_with_full_diary(3);
    let is_outgrown = (0..5).any(|_| {
        restore(&mut world);
        world.run_for(120_000);
        !world.wallet(OWNER).is_diary_stored()
    });
    assert!(is_outgrown, "the case is not reached");
    assert_eq!(world.wallet(OWNER).obstacle(), Some(Obstacle::DiaryFull));
    assert!(!withdraws(&mut world), "the case is not reached");
    world.leave(OWNER).expect("it cannot leave");
    let bank = world.bank_key(OWNER);
    let has_left = |world: &World| {
        world.ledger().coins(&bank).iter().map(|it| it.amount).sum::<u64>() > BALANCE / 2
    };
    assert!(world.run_until(300_000, has_left));
}
