//! A payroll's worth of payments in one wake.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wire::phone::ToRelay;

use crate::{LONG, shown};

fn pages_after_a_dial_of(stall_ms: u64) -> usize {
    const ROWS: usize = 1200;
    let (mut world, pages) = (World::new(Shape::default()), Rc::new(Cell::new(0)));
    (0..ROWS).for_each(|_| _ = world.pay(0, 1, 700, LONG).unwrap());
    let count = pages.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Phone(0), Party::Replica(..))) {
            let said = frame.messages::<ToRelay>();
            count.set(
                count.get() + said.iter().filter(|it| matches!(it, ToRelay::Page { .. })).count(),
            );
        }
        Action::Pass
    });
    let leader = world.leader(0).unwrap();
    world.set_paused(leader, true);
    world.wake(0);
    world.run_for(stall_ms);
    world.set_paused(leader, false);
    assert!(world.run_until(200_000, |it| it.wallet(0).is_synced()));
    assert_eq!(shown!(world, 0, Saved), ROWS);
    pages.get()
}

#[test]
fn a_slow_dial_does_not_slow_the_diary_of_a_long_outbox() {
    let [quick, slow] = [0, 2000].map(pages_after_a_dial_of);
    assert!(slow < 2 * quick, "{slow} pages, and {quick} after a quick dial");
}
