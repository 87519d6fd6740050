//! A trader accepts only the notes that her relay has promised to deliver.

use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost};
use tallyfern_sim::{Action, Party};
use tallyfern_wallet::AcceptError;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::purse::MAX_AWAITED_NOTES;

use super::*;
use crate::liquidity::scene::received;

const BUYER: usize = 0;
const TRADER: usize = 1;
const FIRM: usize = 3;
const WORKER: usize = 5;

/// In open notes, from a new purse.
fn sell(world: &mut World, buyer: usize, price: Amount) -> Result<(), AcceptError> {
    world.keep_purse(buyer, price, 100_000, None).unwrap();
    visit(world, buyer);
    let code = world.pay_from_purse(buyer, TRADER, price).unwrap();
    world.accept_notes(TRADER, &code).map(drop)
}

fn float(world: &World) -> Amount {
    world.wallet(TRADER).note_float()
}

#[test]
fn a_sale_that_her_relay_could_not_deliver_is_refused_before_the_goods_are_given() {
    let mut world = rich_and_poor(3_000_000);
    world.open_till(TRADER, 10_000_000);
    let refusal = AcceptError::OverFloat { amount: 5_612_370, left: float(&world) };
    assert_eq!(sell(&mut world, BUYER, 5_612_370), Err(refusal));
}

#[test]
fn a_cap_that_her_relay_has_not_heard_of_allows_only_a_little_that_her_room_holds() {
    for (phone_room, left) in [(0, 0), (4000, 4000), (1_000_000, 10_000)] {
        let mut world = World::new(Shape { phone_room, ..shape(2, 6, 10_000_000) });
        world.with_wallet(TRADER, |it| it.set_note_cap(50_000)).unwrap();
        let refusal = AcceptError::OverFloat { amount: 10_010, left };
        assert_eq!(sell(&mut world, 2, 10_010), Err(refusal));
        if left > 0 {
            sell(&mut world, BUYER, left).unwrap();
            let refusal = AcceptError::OverFloat { amount: 10, left: 0 };
            assert_eq!(sell(&mut world, 4, 10), Err(refusal));
            (0..3).for_each(|_| _ = (fill(&mut world, FIRM, WORKER), run_blocks(&mut world, 10)));
            world.wake(TRADER);
            assert!(world.run_until(PROMISE_MS, |it| received(it, TRADER) == left));
        }
    }
}

fn needed(world: &World) -> Amount {
    world.leader_status(1).liquidity.needed
}

#[test]
fn a_float_outlives_a_close_and_ends_when_she_leaves() {
    let mut world = rich_and_poor(10_000_000);
    world.open_till(TRADER, 100_000);
    let kept = (run_blocks(&mut world, 2), needed(&world)).1;
    world.with_wallet(TRADER, |it| it.close()).unwrap();
    world.wake(TRADER);
    assert!(world.run_until(PROMISE_MS, |it| float(it) == 0));
    world.sleep(TRADER);
    run_blocks(&mut world, 100);
    // It is good only with a channel, so that is kept too.
    assert_eq!(needed(&world), kept + host_cost(ChannelKind::Phone, 0, 2 * MAX_FUNDING_COINS));
    world.wake(TRADER);
    assert!(world.run_until(4 * PROMISE_MS, |it| float(it) == 100_000));
    world.leave(TRADER).unwrap();
    run_blocks(&mut world, 60);
    assert_eq!(needed(&world), 0);
}

fn restore(world: &mut World) {
    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    run_blocks(world, 60);
    world.sleep(TRADER);
}

#[test]
fn a_restored_traders_cap_comes_on_top_of_her_lost_phones_float() {
    let mut world = rich_and_poor(10_000_000);
    world.open_till(TRADER, 100_000);
    let kept = (run_blocks(&mut world, 2), needed(&world)).1;
    restore(&mut world);
    world.open_till(TRADER, 10_000);
    run_blocks(&mut world, 2);
    assert_eq!(
        (float(&world), needed(&world)),
        (10_000, kept + 10_000 + 3000),
        "with the fee of a top-up"
    );
}

#[test]
fn notes_that_a_restored_trader_has_not_accepted_leave_her_float_alone() {
    let mut world = rich_and_poor(10_000_000);
    restore(&mut world);
    world.open_till(TRADER, 100_000);
    (0..3).for_each(|_| _ = (fill(&mut world, FIRM, WORKER), run_blocks(&mut world, 10)));
    let kept = needed(&world);
    world.keep_purse(6, 5_000_000, 100_000, None).unwrap();
    visit(&mut world, 6);
    world.pay_from_purse(6, TRADER, 5_000_000).unwrap();
    visit(&mut world, 6);
    world.wake(TRADER);
    run_blocks(&mut world, 20);
    world.sleep(TRADER);
    assert!(needed(&world) >= kept, "{} is kept, and was {kept}", needed(&world));
}

/// Each wallet has the sum that one stranger could pass through them all.
fn behind_a_stranger(cap: Amount) -> World {
    let mut world = World::new(Shape { phone_balance: 2_000_000, ..shape(1, 14, 50_000_000) });
    (2..14).for_each(|wallet| world.open_till(wallet, Amount::MAX));
    world.open_till(TRADER, cap);
    world
}

#[test]
fn a_strangers_large_floats_leave_a_small_till_its_own() {
    assert_eq!(float(&behind_a_stranger(10_000)), 10_000);
}

#[test]
fn a_traders_float_grows_with_her_sales_whatever_a_stranger_has_taken() {
    let mut world = behind_a_stranger(500_000);
    for buyer in [BUYER, 2, 3, 4, 5, 6] {
        let price = float(&world);
        sell(&mut world, buyer, price).unwrap();
        collect(&mut world, TRADER, price);
        (2..14).for_each(|wallet| visit(&mut world, wallet));
        visit(&mut world, TRADER);
    }
    assert_eq!(float(&world), 500_000);
}

#[test]
fn one_sum_that_passes_through_many_wallets_earns_no_more_than_half_of_a_relay() {
    let mut world = World::new(Shape { phone_balance: 2_000_000, ..shape(1, 40, 50_000_000) });
    for wallet in 2..40 {
        pay(&mut world, wallet, wallet - 1, &[1_500_000]);
        [wallet - 1, wallet, wallet].into_iter().for_each(|it| visit(&mut world, it));
        world.open_till(wallet, Amount::MAX);
    }
    let needed = world.leader_status(0).liquidity.needed;
    assert!((10_000_000..25_000_000).contains(&needed), "{needed}");
}

#[test]
fn a_restore_does_not_earn_a_float_again() {
    let mut world = behind_a_stranger(500_000);
    pay(&mut world, TRADER, BUYER, &[200_000]);
    (0..2).for_each(|_| visit(&mut world, TRADER));
    assert_eq!(float(&world), 200_201 + 20_000, "the payment, its fee and the least float");
    restore(&mut world);
    world.open_till(TRADER, 500_000);
    assert_eq!(float(&world), 20_000);
}

#[test]
#[should_panic(expected = "a stranger has the floats")]
fn a_strangers_large_floats_leave_a_new_large_till_its_own() {
    assert_eq!(float(&behind_a_stranger(100_000)), 100_000, "a stranger has the floats");
}

#[test]
fn a_sync_ends_though_her_relay_knows_of_no_floats() {
    let mut world = rich_and_poor(10_000_000);
    world.tap(|frame, _| {
        let is_hers = frame.from == Party::Phone(TRADER) && frame.to.relay().is_some();
        let mut messages: Vec<ToRelay> = if is_hers { frame.messages() } else { Vec::new() };
        if messages.extract_if(.., |it| matches!(it, ToRelay::AskFloat(_))).count() > 0 {
            frame.set_messages(&messages);
        }
        Action::Pass
    });
    world.with_wallet(TRADER, |it| it.set_note_cap(5000)).unwrap();
    world.wake(TRADER);
    assert!(world.run_until(PROMISE_MS / 2, |it| it.wallet(TRADER).is_synced()));
    assert_eq!(float(&world), 0);
}

#[test]
fn a_float_is_no_more_than_the_most_room() {
    let mut world = World::new(shape(2, 2, 100_000_000_000_000));
    world.open_till(TRADER, Amount::MAX);
    assert!((1..=10_000_000_000).contains(&float(&world)));
}

#[test]
fn accepted_sales_are_paid_whole_though_her_relay_fills_up_and_a_stranger_sends_her_notes() {
    let mut world = rich_and_poor(10_000_000);
    world.open_till(TRADER, Amount::MAX);
    let half = float(&world) / 2;
    assert!(half > 100_000);
    [BUYER, 2].into_iter().for_each(|buyer| sell(&mut world, buyer, half).unwrap());
    assert!(matches!(sell(&mut world, 4, 10), Err(AcceptError::OverFloat { .. })));
    let wages: Amount =
        (0..3).map(|_| (fill(&mut world, FIRM, WORKER), run_blocks(&mut world, 10)).0).sum();
    world.keep_purse(6, 5_000_000, 100_000, None).unwrap();
    visit(&mut world, 6);
    world.pay_from_purse(6, TRADER, 5_000_000).unwrap();
    visit(&mut world, 6);
    world.kill_relay(1);
    world.start_relay(1);
    run_blocks(&mut world, 4);
    collect(&mut world, WORKER, wages);
    world.wake(TRADER);
    let is_paid =
        |it: &World| it.wallet(TRADER).accepted().is_empty() && received(it, TRADER) >= 2 * half;
    assert!(world.run_until(PROMISE_MS, is_paid), "she has {}", received(&world, TRADER));
    assert_covered(&world);
}

#[test]
fn a_sync_that_collects_her_sales_renews_her_float_and_a_cap_of_0_gives_it_back() {
    let mut world = rich_and_poor(10_000_000);
    world.open_till(TRADER, 5000);
    for _ in 0..3 {
        sell(&mut world, BUYER, 5000).unwrap();
        assert_eq!(float(&world), 0);
        collect(&mut world, TRADER, 5000);
        assert_eq!(float(&world), 5000);
    }
    world.open_till(TRADER, 0);
    run_blocks(&mut world, 2);
    assert_eq!(world.leader_status(1).liquidity.needed, 0);
}

#[test]
fn strangers_floats_take_a_bounded_part_and_leave_a_small_till_its_own() {
    let mut world = World::new(Shape { phone_balance: 30_000, ..shape(1, 24, 10_000_000) });
    let free = world.leader_status(0).liquidity.free;
    (2..24).for_each(|stranger| world.open_till(stranger, Amount::MAX));
    assert!(world.leader_status(0).liquidity.free > free * 2 / 3);
    world.open_till(TRADER, 10_000);
    assert_eq!(float(&world), 10_000);
}

#[test]
fn she_accepts_no_more_notes_than_her_relay_can_keep_in_whole_sales() {
    let mut world = World::new(Shape { phones: 50, ..Shape::default() });
    world.open_till(TRADER, 1_000_000);
    let mut answers = (2..50).map(|buyer| sell(&mut world, buyer, 16_000));
    assert_eq!(answers.find_map(Result::err), Some(AcceptError::TooManyNotes));
    let notes = world.wallet(TRADER).accepted();
    assert!((MAX_AWAITED_NOTES - 64..=MAX_AWAITED_NOTES).contains(&notes.len()));
    let sum = notes.iter().map(|it| it.face.amount).sum();
    collect(&mut world, TRADER, sum);
}
