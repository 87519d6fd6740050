//! Moving a wallet to a new phone, with the old one in hand.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{HandoverError, ReadOnly, Wallet};

use crate::{AMOUNT, BALANCE, FEE, LONG, closers, hold, shown, visit};

fn run_until_handed_over(world: &mut World) {
    world.wake(1);
    let is_done = |world: &World| world.wallet(1).read_only() == Some(ReadOnly::HandedOver);
    assert!(world.run_until(30_000, is_done));
}

/// Phone 1 has a payment held each way, and one in its outbox.
fn busy() -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 1, 0, LONG);
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    world.pay(1, 0, AMOUNT, LONG).unwrap();
    world
}

#[test]
fn a_handover_that_is_cut_or_killed_at_any_point_keeps_every_payment_and_closes_nothing() {
    for (count, is_killed) in (1..=24).flat_map(|count| [(count, false), (count, true)]) {
        let mut world = busy();
        world.begin_handover(1).unwrap();
        match is_killed {
            true => world.crash_at_write(Party::Phone(1), count),
            false => world.cut_after(1, count),
        }
        world.wake(1);
        world.run_for(10_000);
        run_until_handed_over(&mut world);
        assert!(world.finish_handover(1));
        world.finish();
        let delivered = [0, 1].map(|phone| shown!(world, phone, Received));
        assert_eq!((closers(&world), delivered), (vec![], [3, 2]), "{count}, killed: {is_killed}");
        assert_eq!(world.wallet(1).chain_fees(), 0);
    }
}

#[test]
fn the_old_phone_never_has_the_seed_and_the_new_one_takes_the_estate_only_once() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let heir = world.begin_handover(1).unwrap();
    let waiting = world.env.phone_stores[heir].clone();
    run_until_handed_over(&mut world);
    assert!(!world.wallet(1).channel().unwrap().keys().has_seed());
    let estate = world.with_wallet(1, |wallet| wallet.estate(Vec::new())).unwrap();
    assert!(world.finish_handover(1));
    let old = heir;
    hold(&mut world, 1, 0, LONG);
    assert_eq!(world.with_wallet(1, |it| it.inherit(&estate)), Err(HandoverError::NotAwaiting));
    assert!(world.with_wallet(old, Wallet::close_unchecked).is_err());

    let newest = world.run_copy(1, waiting);
    assert_eq!(world.with_wallet(1, |it| it.inherit(&estate)), Err(ReadOnly::Copy.into()));
    world.run_copy(1, newest);
    visit(&mut world, 0);
    visit(&mut world, 1);
    assert!(world.wallet(1).balance().spendable <= BALANCE - AMOUNT - FEE);
    assert_eq!((shown!(world, 1, Delivered), closers(&world)), (1, vec![]));
}

#[test]
fn a_code_or_an_estate_of_another_phone_is_refused() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let (first, stranger) = (world.begin_handover(1).unwrap(), world.begin_handover(0).unwrap());
    let code = world.wallet(stranger).heir().unwrap();
    assert_eq!(world.with_wallet(1, |it| it.hand_over(code)), Err(HandoverError::OtherWords));
    run_until_handed_over(&mut world);
    let mut estate = world.with_wallet(1, |wallet| wallet.estate(Vec::new())).unwrap();
    assert_eq!(world.with_wallet(stranger, |it| it.inherit(&estate)), Err(HandoverError::Foreign));
    *estate.last_mut().unwrap() ^= 1;
    assert_eq!(world.with_wallet(first, |it| it.inherit(&estate)), Err(HandoverError::Foreign));
    assert_eq!(world.begin_handover(1), Err(ReadOnly::HandedOver.into()));
}

#[test]
fn if_the_new_phone_is_lost_after_the_splice_the_old_one_gets_all_back_by_a_restore() {
    let mut world = busy();
    world.begin_handover(1).unwrap();
    run_until_handed_over(&mut world);
    world.take_over(1);
    assert!(world.with_wallet(1, Wallet::close_unchecked).is_err(), "an heir may have gone on");
    world.finish();
    assert_eq!(closers(&world), [Party::Replica(1, 0)]);
}
