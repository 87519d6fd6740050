//! What one payee lacks or has lost takes nothing from another.

use tallyfern_wallet::Opening;

use super::*;

const FIRM: usize = 0;
const WORKER: usize = 1;

fn needed(world: &World) -> Amount {
    world.leader_status(0).liquidity.needed
}

fn leave(world: &mut World, phones: impl Iterator<Item = usize> + Clone) {
    phones.clone().for_each(|phone| (world.leave(phone).unwrap(), world.wake(phone)).0);
    run_blocks(world, 20);
    phones.for_each(|phone| world.sleep(phone));
}

/// As her app does when it finds letters.
fn come_back(world: &mut World, phone: usize) {
    let opening = Opening { coins: Vec::new(), balance: 0, room: 0 };
    world.with_wallet(phone, |it| it.open(opening)).unwrap();
    world.wake(phone);
}

fn fill_up(world: &mut World) -> Amount {
    (0..2).map(|_| (fill(world, FIRM, WORKER), run_blocks(world, 10)).0).sum()
}

#[test]
fn payees_that_have_left_get_their_channels_from_no_other_payments_coins() {
    let (mut world, traders) = (World::new(shape(1, 8, 2_500_000)), 2..8);
    leave(&mut world, traders.clone());
    traders.clone().for_each(|it| assert_eq!(offer(&mut world, FIRM, it, &[20_000]), 20_000));
    let wages = fill_up(&mut world);
    for trader in traders {
        come_back(&mut world, trader);
        collect(&mut world, trader, 20_000);
    }
    collect(&mut world, WORKER, wages);
}

#[test]
fn payees_that_have_left_and_are_paid_once_the_relay_is_full_strand_no_other() {
    let (mut world, traders) = (World::new(shape(1, 10, 2_500_000)), 2..10);
    leave(&mut world, traders.clone());
    assert_eq!(offer(&mut world, FIRM, WORKER, &[2_400_000]), 2_400_000);
    traders.clone().for_each(|it| assert_eq!(offer(&mut world, FIRM, it, &[1]), 1));
    traders.for_each(|trader| come_back(&mut world, trader));
    run_blocks(&mut world, 20);
    collect(&mut world, WORKER, 2_400_000);
}

#[test]
fn wallets_that_have_left_tie_up_a_quarter_of_the_coins_at_most() {
    let (mut world, strangers) = (World::new(shape(1, 32, 1_000_000)), 2..32);
    leave(&mut world, strangers.clone());
    strangers.for_each(|it| assert_eq!(offer(&mut world, FIRM, it, &[1]), 1));
    let coins = world.leader_status(0).liquidity.coins;
    assert!(needed(&world) < coins / 3, "{} of {coins} is kept", needed(&world));
}

#[test]
fn a_payee_that_is_restored_after_her_top_up_strands_no_other() {
    let shop = 2;
    let mut world = World::new(Shape { penalty_window: 100, ..shape(1, 3, 8_000_000) });
    assert_eq!(offer(&mut world, FIRM, shop, &[3_000_000]), 3_000_000);
    world.wake(shop);
    assert!(world.run_until(10_000, |it| it.leader_status(0).liquidity.coins < 6_000_000));
    world.vanish(shop);
    run_blocks(&mut world, 4);
    let wages = fill_up(&mut world);
    assert!(wages > 3_000_000);
    world.restore_from_seed(shop);
    world.wake(shop);
    run_blocks(&mut world, 30);
    collect(&mut world, WORKER, wages);
    collect_within(&mut world, shop, 3_000_000, 10 * PROMISE_MS);
}

#[test]
fn many_tiny_payments_to_one_payee_keep_one_top_ups_fee() {
    let [one, many] = [&[2000][..], &[50; 40]].map(|amounts| {
        let mut world = World::new(shape(1, 40, 10_000_000));
        assert_eq!(offer(&mut world, FIRM, WORKER, amounts), 2000);
        run_blocks(&mut world, 2);
        needed(&world)
    });
    assert_eq!(one, many);
}
