//! A lost phone's float stays until it runs out, whatever the next phone does.

use tallyfern_wallet::Opening;
use tallyfern_wire::purse::SealedTender;

use super::*;
use crate::liquidity::scene::received;

const BUYER: usize = 0;
const TRADER: usize = 1;
const FAR_BUYER: usize = 2;
const STRANGER: usize = 3;
const FIRM: usize = 4;
const WORKER: usize = 7;
const PRICE: Amount = 5_000_000;

fn hand_over(world: &mut World, buyer: usize, price: Amount) -> SealedTender {
    world.keep_purse(buyer, price, 100_000, None).unwrap();
    visit(world, buyer);
    world.pay_from_purse(buyer, TRADER, price).unwrap()
}

/// She has accepted a sale of `PRICE`, which only its buyer knows of now.
fn restored_trader() -> World {
    let mut world = World::new(shape(3, 9, 5_000_000));
    (0..2).for_each(|relay| fund(&mut world, relay, [300_000_000]));
    run_blocks(&mut world, 20);
    world.open_till(TRADER, PRICE);
    let code = hand_over(&mut world, BUYER, PRICE);
    world.accept_notes(TRADER, &code).unwrap();
    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    run_blocks(&mut world, 60);
    world.sleep(TRADER);
    world
}

/// Gives the wages that fill her relay.
fn fill_up(world: &mut World) -> Amount {
    assert!(withdraw_all(world, 1) > 200_000_000);
    (0..6).map(|_| (fill(world, FIRM, WORKER), run_blocks(world, 10)).0).sum()
}

#[test]
fn its_sale_is_paid_while_the_new_phone_awaits_another() {
    let mut world = restored_trader();
    world.open_till(TRADER, 10_000);
    let code = hand_over(&mut world, FAR_BUYER, 320);
    world.accept_notes(TRADER, &code).unwrap();
    let wages = fill_up(&mut world);
    world.kill_relay(2);
    visit(&mut world, BUYER);
    collect(&mut world, TRADER, PRICE);
    collect(&mut world, WORKER, wages);
}

#[test]
fn its_sale_is_paid_after_the_new_phone_has_left() {
    let mut world = restored_trader();
    world.leave(TRADER).unwrap();
    world.wake(TRADER);
    run_blocks(&mut world, 20);
    assert!(world.wallet(TRADER).channel().is_none());
    world.sleep(TRADER);
    let wages = fill_up(&mut world);
    visit(&mut world, BUYER);
    let opening = Opening { coins: Vec::new(), balance: 0, room: 0 };
    world.with_wallet(TRADER, |it| it.open(opening)).unwrap();
    collect(&mut world, TRADER, PRICE);
    collect(&mut world, WORKER, wages);
}

#[test]
fn its_sale_is_paid_after_others_that_it_had_refused() {
    for refused in [PRICE - 1_000_000, 2 * PRICE] {
        let mut world = restored_trader();
        let wages = fill_up(&mut world);
        hand_over(&mut world, STRANGER, refused);
        visit(&mut world, STRANGER);
        world.wake(TRADER);
        run_blocks(&mut world, 30);
        world.sleep(TRADER);
        let more: Amount =
            (0..3).map(|_| (fill(&mut world, FIRM, WORKER), run_blocks(&mut world, 10)).0).sum();
        visit(&mut world, BUYER);
        let paid = received(&world, TRADER);
        assert!([0, refused].contains(&paid), "{paid} of {refused} is paid");
        collect(&mut world, TRADER, PRICE);
        collect(&mut world, WORKER, wages + more);
    }
}
