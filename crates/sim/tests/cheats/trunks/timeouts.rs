//! How many locks to one peer can time out together.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;

/// Short margins allow two blocks for a timeout, and so this many locks to one peer.
const MOST: usize = 1000;
/// All are at the second relay.
const PAYEES: [usize; 5] = [1, 3, 5, 7, 9];
const EACH: usize = 220;

fn locks(world: &World) -> usize {
    let trunks = world.env.relay_stores[0].channels().filter(|it| it.peer().is_some());
    trunks.map(|it| it.channel.state().locks.len()).sum()
}

#[test]
fn a_relay_offers_no_more_locks_than_can_time_out_in_time_and_pays_the_rest_later() {
    let mut world = World::new(Shape { phones: 10, margins: Margins::SHORT, ..shape(2) });
    let (expiry, is_stalled) = (Expiry::At(world.height() + 2000), Rc::new(Cell::new(true)));
    for payee in PAYEES {
        (0..EACH).for_each(|_| _ = world.pay(PAYER, payee, 500, expiry).unwrap());
        let is_stalled = is_stalled.clone();
        world.rewrite((Party::Phone(payee), Party::Replica(1, 0)), move |all| {
            all.retain(|it| !(is_stalled.get() && matches!(it, ToRelay::Step(_))));
        });
    }
    world.wake(PAYER);
    world.run_for(20_000);
    PAYEES.into_iter().for_each(|payee| world.wake(payee));
    world.run_for(1500);
    assert_eq!(locks(&world), MOST);

    PAYEES.into_iter().for_each(|payee| world.sleep(payee));
    is_stalled.set(false);
    PAYEES.into_iter().for_each(|payee| world.wake(payee));
    let is_paid =
        |world: &World, payee| world.events(payee).filter(|it| is_received(it)).count() == EACH;
    assert!(world.run_until(60_000, |world| PAYEES.iter().all(|&it| is_paid(world, it))));
}
