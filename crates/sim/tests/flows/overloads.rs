//! An overloaded relay greets no more phones than it can serve.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;

use crate::{LONG, hold, shown};

/// Three phones of one relay wake while it is overloaded: one with no mail, and then two with ever
/// more urgent mail. Gives the order in which it answers them.
fn answers_after_overload(lasts_ms: u64) -> Vec<usize> {
    let mut world = World::new(Shape { relays: 1, phones: 4, ..Shape::default() });
    hold(&mut world, 0, 2, LONG);
    hold(&mut world, 0, 3, Expiry::After(60));
    world.env.weather.overloads = 1.0;

    let answered = Rc::new(RefCell::new(Vec::new()));
    let seen = answered.clone();
    world.tap(move |frame, _| {
        if let (Party::Replica(..), Party::Phone(phone)) = (frame.from, frame.to)
            && !seen.borrow().contains(&phone)
            && phone != 0
        {
            seen.borrow_mut().push(phone);
        }
        Action::Pass
    });
    // Its payment waits in line, which keeps the relay taking turns and hearing of the overload.
    world.wake(0);
    world.run_for(200);
    world.pay(0, 0, 1, LONG).unwrap();
    world.run_for(200);
    for phone in 1..4 {
        world.wake(phone);
        world.run_for(100);
    }
    world.run_for(lasts_ms);
    assert!(answered.borrow().is_empty());
    world.env.weather.overloads = 0.0;
    assert!(world.run_until(10_000, |it| shown!(it, 2, Received) + shown!(it, 3, Received) == 2));
    world.finish();
    answered.take()
}

#[test]
fn hellos_wait_and_the_most_urgent_is_answered_first() {
    assert_eq!(answers_after_overload(500), [3, 2, 1]);
}

#[test]
fn phones_that_are_sent_away_dial_again() {
    assert_eq!(answers_after_overload(8000).len(), 3);
}
