//! A relay lets in only what it can serve now, and waiting is silent and in order.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::ToPhone;

use crate::{closers, hold, shown};

const DAY: Expiry = Expiry::After(43_200);
const PAYEES: Range<usize> = 1..41;

/// Each payee has a letter from phone 0.
fn with_letters(replicas: usize) -> World {
    let mut world = World::new(Shape { relays: 1, replicas, phones: 42, ..Shape::default() });
    PAYEES.for_each(|payee| _ = hold(&mut world, 0, payee, DAY));
    world
}

/// The phones that are welcomed from now on, in order.
fn watch_welcomes(world: &mut World) -> Rc<RefCell<Vec<usize>>> {
    let welcomed = Rc::<RefCell<Vec<usize>>>::default();
    let seen = welcomed.clone();
    world.tap(move |frame, _| {
        if let (Party::Replica(..), Party::Phone(phone)) = (frame.from, frame.to)
            && frame.messages().iter().any(|it| matches!(it, ToPhone::Welcome(_)))
            && !seen.borrow().contains(&phone)
        {
            seen.borrow_mut().push(phone);
        }
        Action::Pass
    });
    welcomed
}

fn wake_payees(world: &mut World) {
    for payee in PAYEES {
        world.wake(payee);
        world.run_for(50);
    }
}

fn are_all_paid(world: &World) -> bool {
    PAYEES.into_iter().all(|payee| shown!(world, payee, Received) == 1)
}

fn cut_from_chain(world: &mut World, parties: &[Party]) {
    world.partition(&[&[Party::Chain], parties]);
    world.run_for(5000);
}

fn silence_chain(world: &mut World) {
    let servers = world.env.shape.servers();
    cut_from_chain(world, &servers);
}

#[test]
fn while_the_chain_is_silent_payees_wait_in_order_and_dial_nobody() {
    let mut world = with_letters(1);
    silence_chain(&mut world);
    let (welcomed, dials) = (watch_welcomes(&mut world), Rc::new(RefCell::new([0; 42])));
    let seen = dials.clone();
    world.tap(move |frame, _| {
        if let (Party::Phone(phone), true) = (frame.from, frame.is_hello) {
            seen.borrow_mut()[phone] += 1;
        }
        Action::Pass
    });
    wake_payees(&mut world);
    world.run_for(8000);
    let let_in = welcomed.borrow().len();
    assert!(let_in <= 21, "{let_in} were let in");
    assert!(dials.borrow()[let_in + 2..PAYEES.end].iter().all(|&it| it == 1));
    world.heal();
    assert!(world.run_until(20_000, are_all_paid));
    assert!(welcomed.borrow()[..let_in].is_sorted());
    assert_eq!(closers(&world), []);
}

#[test]
fn a_relay_that_alone_lacks_the_chain_goes_on_serving() {
    let mut world = with_letters(1);
    cut_from_chain(&mut world, &[Party::Replica(0, 0)]);
    let welcomed = watch_welcomes(&mut world);
    wake_payees(&mut world);
    world.run_for(1000);
    assert_eq!(welcomed.borrow().len(), PAYEES.len());
}

#[test]
fn slow_disks_hold_nobody_in_line() {
    let mut world = with_letters(3);
    world.env.weather.disk_ms = 400;
    let welcomed = watch_welcomes(&mut world);
    wake_payees(&mut world);
    world.run_for(2000);
    assert_eq!(welcomed.borrow().len(), PAYEES.len());
    assert!(world.run_until(20_000, are_all_paid));
}

#[test]
fn a_payer_with_an_outcome_waits_no_longer_than_a_payee() {
    let mut world = with_letters(1);
    crate::visit(&mut world, PAYEES.start);
    silence_chain(&mut world);
    let welcomed = watch_welcomes(&mut world);
    for phone in [2, 3, 0, 4, 5, 6] {
        world.wake(phone);
        world.run_for(50);
    }
    world.run_for(4000);
    assert_eq!(*welcomed.borrow(), [2, 3, 0, 4, 5, 6]);
}

#[test]
fn a_phone_whose_session_breaks_keeps_its_place_once() {
    let mut world = with_letters(1);
    silence_chain(&mut world);
    let welcomed = watch_welcomes(&mut world);
    wake_payees(&mut world);
    for is_kept in [true, false] {
        welcomed.borrow_mut().retain(|&phone| phone != PAYEES.start);
        world.sleep(PAYEES.start);
        world.run_for(100);
        world.wake(PAYEES.start);
        world.run_for(2000);
        assert_eq!(welcomed.borrow().contains(&PAYEES.start), is_kept);
    }
}
