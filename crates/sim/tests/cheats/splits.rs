//! R9: a phone gets its vault out with no help from its relay.

use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::Amount;

use crate::scene::*;

const HOLDS: usize = 400;

/// The payer's relay holds its payments, and is then gone. The payer closes, and waits everything out.
fn close_alone_over_holds_of(amount: Amount) {
    let mut world = world();
    let expiry = world.height() + 60;
    (0..HOLDS).for_each(|_| _ = world.pay(PAYER, PAYEE, amount, Expiry::At(expiry)).unwrap());
    world.wake(PAYER);
    let saved = |it: &&Event| matches!(it, Event::Saved { .. });
    wait(&mut world, |world| world.events(PAYER).filter(saved).count() == HOLDS);
    world.run_for(1000);
    world.kill_relay(0);
    let balance = own_channel(&world, PAYER).state().balances.guest;
    world.close(PAYER).unwrap();
    for _ in 0..10 {
        world.wake(PAYER);
        pass_blocks(&mut world, 3);
        world.sleep(PAYER);
        pass_blocks(&mut world, WINDOW.into());
    }
    assert!(is_spent(&world, &own_channel(&world, PAYER)));
    let coins = coins(&world, PAYER);
    assert!(coins >= balance, "ten penalty windows on, it has {coins} of a balance of {balance}");
}

#[test]
fn control_a_phone_gets_its_balance_from_under_400_holds_of_50() {
    close_alone_over_holds_of(50);
}

#[test]
#[should_panic(expected = "ten penalty windows on, it has")]
fn a_phone_gets_its_balance_from_under_400_holds_of_10() {
    close_alone_over_holds_of(10);
}
