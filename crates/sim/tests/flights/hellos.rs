//! R26: hellos that are replayed, late, or from a file that has counted less far.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Dial, Party, Shape, World};
use tallyfern_wire::frame;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

/// It cannot read the answer, and can measure it.
const REPLAYER: Party = Party::Stranger(0);

/// The payee's hellos from now on. They go no further unless `passes`.
pub fn record_hellos(world: &mut World, passes: bool) -> Rc<RefCell<Vec<Vec<u8>>>> {
    let hellos = Rc::<RefCell<Vec<_>>>::default();
    let log = hellos.clone();
    world.tap(move |frame, _| {
        let is_hello = frame.is_hello && frame.from == Party::Phone(PAYEE);
        log.borrow_mut().extend(is_hello.then(|| frame.bytes.clone()));
        if is_hello && !passes { Action::Drop } else { Action::Pass }
    });
    hellos
}

/// Gives all that the leader answers.
pub fn replay(world: &mut World, hello: &[u8]) -> Vec<u8> {
    let answer = Rc::<RefCell<Vec<u8>>>::default();
    let log = answer.clone();
    world.remove_taps();
    world.tap(move |frame, _| {
        log.borrow_mut().extend(frame.bytes.iter().filter(|_| frame.to == REPLAYER));
        Action::Pass
    });
    let own_key = world.env.shape.seed_of(Party::Phone(PAYEE)).link_key().public();
    let to = vec![world.leader(1).unwrap()];
    world.env.dial(REPLAYER, Dial { to, own_key, hello: hello.into() });
    world.run_for(1000);
    answer.take()
}

#[track_caller]
fn assert_stale(answer: &[u8]) {
    assert!(matches!(frame::messages(answer).unwrap()[..], [ToPhone::Stale(_)]));
    assert_eq!(answer.len(), 9);
}

#[test]
fn a_replayed_or_late_hello_shows_nothing_and_locks_nothing_under_any_leader() {
    for is_late in [false, true] {
        let mut world = new_world(Shape { replicas: 3, ..shape() });
        let hellos = record_hellos(&mut world, !is_late);
        world.wake(PAYEE);
        world.run_for(400);
        world.sleep(PAYEE);
        world.remove_taps();
        if is_late {
            visit(&mut world, PAYEE);
        }
        let hello = hellos.borrow().last().unwrap().clone();
        assert_stale(&replay(&mut world, &hello));
        (0..3).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LONG));
        assert_stale(&replay(&mut world, &hello));
        world.kill(world.leader(1).unwrap(), Death::PowerCut);
        world.run_for(5000);
        assert_stale(&replay(&mut world, &hello));
        assert_eq!(trunk_locks(&world), 0);
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_replayed_hello_displaces_no_session_and_withdraws_no_draft() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let hellos = record_hellos(&mut world, true);
    sign_unheard(&mut world);
    let unsigned = hellos.borrow()[0].clone();
    assert_stale(&replay(&mut world, &unsigned));
    let hellos = record_hellos(&mut world, true);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
    let session = |world: &World| world.env.connection(PAYEES_RELAY, Party::Phone(PAYEE));
    let (before, own) = (session(&world).unwrap(), hellos.borrow()[0].clone());
    for hello in [unsigned, own] {
        assert_stale(&replay(&mut world, &hello));
        assert_eq!(session(&world), Some(before));
    }
    finish_with_no_close(&mut world);
}

#[test]
fn the_hello_with_which_a_phone_joined_counts_once_too() {
    let mut world = World::without_channels(shape());
    world.run_for(20_000);
    let hellos = record_hellos(&mut world, true);
    world.open(PAYEE);
    wait(&mut world, |_| !hellos.borrow().is_empty());
    world.run_for(250);
    let hello = hellos.borrow()[0].clone();
    let down = Heard::between(&mut world, DOWN);
    wait(&mut world, |world| world.env.relay_stores[1].channels().any(|it| it.peer().is_none()));
    world.sleep(PAYEE);
    assert_eq!((hellos.borrow().len(), down.count(is_welcome)), (1, 0));
    assert_stale(&replay(&mut world, &hello));
}

#[test]
fn a_strangers_replayed_hello_does_not_displace_it() {
    let mut world = World::without_channels(shape());
    world.run_for(20_000);
    let hellos = record_hellos(&mut world, true);
    world.open(PAYEE);
    lose(&mut world, UP, |it| matches!(it, ToRelay::Request { .. }));
    let hello = hellos.borrow()[0].clone();
    assert_stale(&replay(&mut world, &hello));
}

#[test]
fn a_phone_that_restarts_uses_no_number_twice() {
    let mut world = new_world(shape());
    let down = Heard::between(&mut world, DOWN);
    for _ in 0..3 {
        world.restart_phone(PAYEE);
        visit(&mut world, PAYEE);
    }
    assert_eq!((down.count(is_welcome), down.count(|it| matches!(it, ToPhone::Stale(_)))), (3, 0));
}

#[test]
fn a_file_that_has_counted_less_far_catches_up_in_one_dial() {
    let mut world = new_world(shape());
    let image = world.image(PAYEE);
    for _ in 0..3 {
        world.restart_phone(PAYEE);
        visit(&mut world, PAYEE);
    }
    world.run_image(PAYEE, image);
    hold(&mut world, PAYER, PAYEE, LONG);
    let down = Heard::between(&mut world, DOWN);
    visit(&mut world, PAYEE);
    assert_eq!(down.count(|it| matches!(it, ToPhone::Stale(_))), 1);
    assert_eq!(shown!(world, PAYEE, Received), 1);
}

#[test]
fn a_relay_that_lies_cannot_use_the_numbers_up() {
    let mut world = new_world(shape());
    let mut lie = Some(ToPhone::Stale([0xff; 8]));
    world.rewrite(DOWN, move |all| lie.take().into_iter().for_each(|it| *all = vec![it]));
    visit(&mut world, PAYEE);
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
}

#[test]
fn a_new_session_keeps_the_locks_of_the_one_that_it_displaces() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let peer = Heard::between(&mut world, (PAYEES_RELAY, PAYERS_RELAY));
    // The second lock waits in no draft, as the first draft has had no answer.
    world.wake(PAYEE);
    lose(&mut world, DOWN, is_draft);
    hold(&mut world, PAYER, PAYEE, LONG);
    assert_eq!((trunk_locks(&world), peer.count(|it| matches!(it, ToPeer::Release(_)))), (2, 2));
    world.vanish(PAYEE);
    world.run_for(200);
    let peer = Heard::between(&mut world, (PAYEES_RELAY, PAYERS_RELAY));
    visit(&mut world, PAYEE);
    let asks = peer.count(|it| matches!(it, ToPeer::Release(_)));
    assert_eq!((asks, shown!(world, PAYEE, Received)), (0, 2));
    finish_with_no_close(&mut world);
}
