//! Promise 3: a held payment follows its payee. Everybody is honest.

use tallyfern_sim::{Action, Party, World};
use tallyfern_wire::directory::RelayStatus::{Draining, Serving};
use tallyfern_wire::peer::ToPeer;

use crate::scene::*;

const FIRST: Party = Party::Replica(1, 0);
const SECOND: Party = Party::Replica(2, 0);

/// Only `to` takes new phones.
fn move_payee(world: &mut World, to: u16) {
    (0..3).for_each(|relay| world.set_status(relay, if relay == to { Serving } else { Draining }));
    world.wake(PAYEE);
    let has_moved = |world: &World| {
        let wallet = world.wallet(PAYEE);
        wallet.relay().0 == to && wallet.is_synced() && wallet.balance().channel > 0
    };
    wait(world, has_moved);
    world.run_for(3000);
    world.sleep(PAYEE);
}

/// The payer's relay is cut off from the others while the payee moves away and back. When the links
/// return, the answer of `early` comes half a second before the other's.
fn is_paid_after_moving_back(early: Party) -> bool {
    let mut world = World::new(shape(3));
    world.partition(&[&[RELAY], &[FIRST, SECOND]]);
    hold(&mut world, 1000);
    move_payee(&mut world, 2);
    move_payee(&mut world, 1);
    world.tap(move |frame, _| {
        let is_answer = frame.to == RELAY && [FIRST, SECOND].contains(&frame.from);
        match is_answer && frame.messages().iter().any(|it| matches!(it, ToPeer::Forwardings(..))) {
            true => Action::Delay(if frame.from == early { 500 } else { 1000 }),
            false => Action::Pass,
        }
    });
    world.heal();
    world.run_for(20_000);
    world.wake(PAYEE);
    world.run_until(120_000, |world| shows(world, PAYEE, is_received))
}

#[test]
fn control_a_payment_finds_a_payee_that_has_moved_back_if_the_later_record_comes_first() {
    assert!(is_paid_after_moving_back(FIRST));
}

#[test]
#[should_panic(expected = "it is not paid in two minutes of coverage")]
fn a_payment_finds_a_payee_that_has_moved_back_if_the_earlier_record_comes_first() {
    assert!(is_paid_after_moving_back(SECOND), "it is not paid in two minutes of coverage");
}
