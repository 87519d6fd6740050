//! A payer's relay that gives no lock keeps none of the payee's room.

use tallyfern_sim::cheats::edit;
use tallyfern_sim::{Action, Shape};
use tallyfern_wire::peer::ToPeer;

use crate::scene::*;

/// At the payee's relay.
const NEIGHBOUR: usize = 3;

#[test]
fn a_payment_is_not_held_up_behind_one_whose_relay_sits_on_its_release() {
    let room = AMOUNT + AMOUNT / 2;
    let mut world = new_world(Shape { phones: 4, phone_room: room, ..shape() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.distrust(PAYERS_RELAY);
    world.tap(|frame, _| {
        if (frame.from, frame.to) == (PAYEES_RELAY, PAYERS_RELAY) {
            edit(frame, |all| all.retain(|it| !matches!(it, ToPeer::Release(_))));
        }
        Action::Pass
    });
    world.wake(PAYEE);
    world.run_for(1000);
    world.pay(NEIGHBOUR, PAYEE, AMOUNT, DAY).unwrap();
    world.wake(NEIGHBOUR);
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) == 1));
}
