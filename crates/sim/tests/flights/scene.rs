//! The cast, and ways to stop it at a chosen flight.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use serde::de::DeserializeOwned;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Amount;
use tallyfern_wire::phone::{ToPhone, ToRelay};

pub(crate) use crate::common::{AMOUNT, closers, hold, last_expiry, shown, visit};

pub const PAYER: usize = 0;
pub const PAYEE: usize = 1;
pub const PAYERS_RELAY: Party = Party::Replica(0, 0);
pub const PAYEES_RELAY: Party = Party::Replica(1, 0);
pub const UP: (Party, Party) = (Party::Phone(PAYEE), PAYEES_RELAY);
pub const DOWN: (Party, Party) = (PAYEES_RELAY, Party::Phone(PAYEE));

pub const START: Amount = 1_000_000;
/// Lifetimes with a cutoff that is near, and one that is not.
pub const SHORT: Expiry = Expiry::After(40);
pub const LONG: Expiry = Expiry::After(200);
pub const DAY: Expiry = Expiry::After(43_200);

pub fn shape() -> Shape {
    Shape { phones: 2, penalty_window: 32, ..Shape::default() }
}

/// The payee has heard a height, from which it can guess the next.
pub fn new_world(shape: Shape) -> World {
    let mut world = World::new(shape);
    visit(&mut world, PAYEE);
    world
}

#[track_caller]
pub fn wait(world: &mut World, is_done: impl FnMut(&World) -> bool) {
    assert!(world.run_until(20_000, is_done), "it never happened");
}

#[track_caller]
pub fn finish_with_no_close(world: &mut World) {
    world.finish();
    assert_eq!(closers(world), []);
}

/// The locks that the first relay has on its trunks.
pub fn trunk_locks(world: &World) -> usize {
    let trunks = world.env.relay_stores[0].channels().filter(|it| it.peer().is_some());
    trunks.map(|it| it.channel.newest_state().locks.len()).sum()
}

/// All that goes between two parties from now on, with when it left.
pub struct Heard<T>(Rc<RefCell<Vec<(u64, T)>>>);

impl<T: DeserializeOwned + 'static> Heard<T> {
    pub fn between(world: &mut World, ends: (Party, Party)) -> Self {
        let all = Rc::<RefCell<Vec<_>>>::default();
        let log = all.clone();
        world.tap(move |frame, env| {
            if (frame.from, frame.to) == ends {
                log.borrow_mut().extend(frame.messages().into_iter().map(|it| (env.now_ms(), it)));
            }
            Action::Pass
        });
        Self(all)
    }

    pub fn times(&self, test: impl Fn(&T) -> bool) -> Vec<u64> {
        self.0.borrow().iter().filter(|(_, it)| test(it)).map(|(at_ms, _)| *at_ms).collect()
    }

    pub fn count(&self, test: impl Fn(&T) -> bool) -> usize {
        self.times(test).len()
    }
}

/// Loses the next frame with such a message, and stops the world at that instant.
#[track_caller]
pub fn lose<T: DeserializeOwned>(
    world: &mut World,
    ends: (Party, Party),
    test: impl Fn(&T) -> bool + 'static,
) {
    let is_lost = Rc::new(Cell::new(false));
    let seen = is_lost.clone();
    world.tap(move |frame, _| {
        let is_next = !seen.get() && (frame.from, frame.to) == ends;
        if is_next && frame.messages().iter().any(&test) {
            seen.set(true);
            return Action::Drop;
        }
        Action::Pass
    });
    wait(world, |_| is_lost.get());
}

pub fn is_draft(message: &ToPhone) -> bool {
    matches!(message, ToPhone::Draft(_))
}

pub fn is_claim_draft(message: &ToPhone) -> bool {
    matches!(message, ToPhone::Draft(step) if !step.changes.as_ref().unwrap().claims.is_empty())
}

pub fn has_blank_locks(message: &ToPhone) -> bool {
    is_claim_draft(message) && matches!(message, ToPhone::Draft(step) if step.successes.is_empty())
}

pub fn is_welcome(message: &ToPhone) -> bool {
    matches!(message, ToPhone::Welcome(_))
}

pub fn is_signature(message: &ToRelay) -> bool {
    matches!(message, ToRelay::Step(step) if step.commitment.is_some())
}

pub fn is_reveal(message: &ToRelay) -> bool {
    matches!(message, ToRelay::Upload(upload) if upload.reveal.is_some())
}

/// The payee wakes, and sleeps again without having seen the draft of its locked payments. It is made
/// to refuse a blank draft before that.
pub fn miss_draft(world: &mut World) {
    let is_over = Rc::new(Cell::new(false));
    let seen = is_over.clone();
    world.rewrite(DOWN, move |all: &mut Vec<ToPhone>| {
        for message in all.iter_mut().filter(|it| !seen.get() && has_blank_locks(it)) {
            let ToPhone::Draft(step) = message else { continue };
            step.changes.as_mut().unwrap().claims[0].amount -= 1;
        }
    });
    world.wake(PAYEE);
    lose(world, DOWN, |it| is_draft(it) && !has_blank_locks(it));
    world.sleep(PAYEE);
    is_over.set(true);
}

/// The payee wakes and signs the draft of its claim, and its relay does not hear of that.
pub fn sign_unheard(world: &mut World) {
    world.wake(PAYEE);
    lose(world, UP, is_signature);
    world.sleep(PAYEE);
}
