//! A trader gives goods once for one payment, whatever she has forgotten or been told since.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{AcceptError, Expiry};
use tallyfern_wire::phone::ToPhone;

use super::{BUYER, TRADER, accept, buy, pass_blocks};
use crate::{shown, visit};

#[test]
fn a_restored_trader_refuses_old_notes_though_their_purse_is_refilled() {
    for bound_to in [Some(TRADER), None] {
        let mut world = World::new(Shape::default());
        world.open_till(TRADER, 5000);
        world.keep_purse(BUYER, 5000, 2000, bound_to).unwrap();
        visit(&mut world, BUYER);
        let code = world.pay_and_forget(BUYER, TRADER, 900).unwrap();
        world.accept_notes(TRADER, &code).unwrap();

        world.restore_from_seed(TRADER);
        world.wake(TRADER);
        pass_blocks(&mut world, 30);
        world.sleep(TRADER);
        world.open_till(TRADER, 5000);
        world.pay_from_purse(BUYER, TRADER, 1).unwrap();
        visit(&mut world, BUYER);
        let code = world.pay_and_forget(BUYER, TRADER, 900).unwrap();
        assert_eq!(world.accept_notes(TRADER, &code), Err(AcceptError::PurseBeforeRestore));

        world.keep_purse(BUYER, 4000, 2000, bound_to).unwrap();
        visit(&mut world, BUYER);
        let code = world.pay_from_purse(BUYER, TRADER, 900).unwrap();
        world.accept_notes(TRADER, &code).expect("she takes a new purse's notes");
    }
}

#[test]
fn a_missed_ticket_stays_refused_though_towers_then_give_an_earlier_height() {
    let mut world = World::new(Shape::default());
    let ticket = buy(&mut world, Expiry::After(400));
    accept(&mut world, &ticket).unwrap();
    // The chain jumps, and the trader's servers hear of that only much later.
    let servers = [Party::Replica(1, 0), Party::Tower(0), Party::Tower(1), Party::Tower(2)];
    servers.into_iter().for_each(|server| world.delay(Party::Chain, server, 100_000));
    world.run_for(110_000);
    world.mine(400);
    world.partition(&[&[Party::Phone(TRADER)], &servers]);
    world.wake(TRADER);
    assert!(world.run_until(60_000, |it| shown!(it, TRADER, Missed) == 1));
    world.sleep(TRADER);
    world.restart_phone(TRADER);
    world.partition(&[&[Party::Phone(TRADER)], &[Party::Chain]]);
    world.rewrite((servers[0], Party::Phone(TRADER)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Letter(_) | ToPhone::Draft(_)))
    });
    world.wake(TRADER);
    world.run_for(10_000);
    let last_height = world.wallet(TRADER).last_height().unwrap();
    assert!(last_height + 300 < world.height(), "the towers have not lagged");
    assert!(matches!(accept(&mut world, &ticket), Err(AcceptError::TooLate { .. })));
}
