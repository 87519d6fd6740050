//! A new leader's first greetings.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::ToPhone;

use crate::{hold, shown};

const DAY: Expiry = Expiry::After(43_200);

/// The payee is at the relay that dials, so its new leader has links as soon as they can be made.
#[test]
fn a_hello_that_beats_the_new_leaders_links_is_greeted_with_their_answers() {
    let shape = Shape { phone_rtt_ms: 0, server_rtt_ms: 10, replicas: 3, ..Shape::default() };
    let mut world = World::new(shape);
    hold(&mut world, 1, 0, DAY);
    world.run_for(2000);
    let old = world.leader(0).unwrap();
    world.set_paused(old, true);
    assert!(world.run_until(5000, |it| it.leader(0).is_some_and(|new| new != old)));
    let has_height = Rc::new(Cell::new(None));
    let seen = has_height.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Replica(..), Party::Phone(0))) {
            let is_height = |it: &ToPhone| matches!(it, ToPhone::Attestation { .. });
            seen.set(seen.get().or(Some(frame.messages().iter().any(is_height))));
        }
        Action::Pass
    });
    world.run_for(12);
    world.wake(0);
    assert!(world.run_until(5000, |it| shown!(it, 0, Received) == 1));
    assert_eq!(has_height.get(), Some(true));
    world.finish();
}
