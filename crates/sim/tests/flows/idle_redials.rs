//! What an idle phone costs towers, when its ping finds that its leader is gone.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::tower::ToTower;

use crate::{hold, shown};

const IDLE: usize = 1;

/// Gives the questions that towers have had since the leader hung.
fn after_a_takeover() -> (World, Rc<Cell<usize>>) {
    let mut world = World::new(Shape { relays: 1, phones: 2, replicas: 3, ..Shape::default() });
    world.wake(IDLE);
    world.run_for(10_000);
    let questions = Rc::new(Cell::new(0));
    let seen = questions.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Replica(..), Party::Tower(_))) {
            let asks = frame.messages().into_iter().filter(|it| matches!(it, ToTower::Ask { .. }));
            seen.set(seen.get() + asks.count());
        }
        Action::Pass
    });
    world.set_paused(world.leader(0).unwrap(), true);
    world.run_for(30_000);
    assert!(world.wallet(IDLE).is_synced());
    (world, questions)
}

#[test]
fn it_asks_them_nothing_until_its_ten_minutes_are_over() {
    let (mut world, questions) = after_a_takeover();
    world.run_for(550_000);
    assert_eq!(questions.get(), 0);
    world.run_for(20_000);
    assert!(questions.get() > 0);
}

#[test]
fn it_is_paid_whether_its_height_is_fresh_or_old() {
    for pause_ms in [0, 300_000] {
        let (mut world, _) = after_a_takeover();
        world.run_for(pause_ms);
        hold(&mut world, 0, IDLE, Expiry::After(43_200));
        assert!(world.run_until(2000, |it| shown!(it, IDLE, Received) == 1));
    }
}
