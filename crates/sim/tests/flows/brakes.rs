//! A relay lets in only what it can serve now, and waiting is silent and in order.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use tallyfern_net::takeover_token;
use tallyfern_relay::{Delays, Gate, Input, Relay};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, codec};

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

#[test]
fn a_payee_whose_cutoff_is_near_passes_the_crowd() {
    let (mut world, hurried) = (with_letters(1), PAYEES.end);
    hold(&mut world, 0, hurried, Expiry::After(100));
    silence_chain(&mut world);
    let welcomed = watch_welcomes(&mut world);
    wake_payees(&mut world);
    let ahead = welcomed.borrow().len();
    world.wake(hurried);
    assert!(world.run_until(20_000, |_| welcomed.borrow().contains(&hurried)));
    let passed = welcomed.borrow().len() - ahead - 1;
    assert!(ahead < 10 && passed <= 1, "{ahead} were in, and {passed} more went before it");
}

/// Its driver then keeps callers off TCP, and its followers carry few of them.
#[test]
fn a_braked_relay_is_crowded_only_while_it_holds_many_back() {
    let world = with_letters(1);
    let state = world.replica_state(world.leader(0).unwrap());
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    let (mut gate, mut turns_ms) = (Gate::default(), (0..).step_by(100));
    let mut is_crowded_after = |callers: Range<usize>, turns: usize| {
        let mut callers = callers.map(|phone| {
            let peer = world.env.shape.seed_of(Party::Phone(phone)).link_key().public();
            let hello = codec::encode(&Hello { attempt: 1_000_000, ..Hello::default() });
            Input::Accepted { connection: ConnectionId(phone as u64), peer, hello }
        });
        let turn = |now_ms| {
            relay.time_servers(now_ms, &gate, Delays { chain_ms: 2700, ..Delays::default() });
            relay.handle_all(now_ms, callers.by_ref().collect());
            gate.pass(relay.poll(now_ms));
            gate.on_committed(gate.last_proposal()).for_each(drop);
            relay.is_crowded(now_ms)
        };
        turns_ms.by_ref().take(turns).map(turn).fold(false, |_, is_crowded| is_crowded)
    };
    let crowded = [(1..4, 10), (4..41, 10), (0..0, 300)].map(|it| is_crowded_after(it.0, it.1));
    assert_eq!(crowded, [false, true, false]);
}

/// An idle payer would find the next leader only at its next ping, and might then wait in line.
#[test]
fn a_new_leader_summons_a_payer_that_may_not_have_heard_its_outcome() {
    for is_lost in [true, false] {
        let mut world = with_letters(1);
        let token = Rc::new(RefCell::new([0; 7]));
        let seen = token.clone();
        world.tap(move |frame, env| {
            if frame.is_hello && frame.from == Party::Phone(0) {
                let key = env.shape.seed_of(frame.from).link_key().public();
                seen.replace(takeover_token(&key, &frame.bytes));
            }
            Action::Pass
        });
        world.wake(0);
        world.run_for(2000);
        // On a busy relay this word comes a minute later, and a minute's payers would be a crowd.
        world.rewrite((Party::Phone(0), world.leader(0).unwrap()), |all: &mut Vec<ToRelay>| {
            all.retain(|it| !matches!(it, ToRelay::OutcomeStored(_)))
        });
        world.tap(move |frame, _| {
            let is_payers = [frame.from, frame.to].contains(&Party::Phone(0));
            if is_lost && is_payers { Action::Drop } else { Action::Pass }
        });
        world.wake(PAYEES.start);
        assert!(world.run_until(5000, |it| shown!(it, PAYEES.start, Received) == 1));
        // A store trails the commits.
        world.run_for(if is_lost { 1500 } else { 5000 });
        assert_eq!(shown!(world, 0, Delivered), usize::from(!is_lost));
        let state = world.replica_state(world.leader(0).unwrap());
        let mut heir = Relay::load(world.relay_settings(0), &state, 0).unwrap();
        assert_eq!(Gate::default().pass(heir.poll(0)).summons.contains(&token.borrow()), is_lost);
    }
}

#[test]
fn a_phone_that_waits_with_no_business_moves_up_once_its_user_pays() {
    let (mut world, payer) = (with_letters(1), PAYEES.end);
    silence_chain(&mut world);
    let welcomed = watch_welcomes(&mut world);
    for phone in [1, 2, 3, payer] {
        world.wake(phone);
        world.run_for(50);
    }
    wake_payees(&mut world);
    assert!(!welcomed.borrow().contains(&payer));
    world.pay(payer, 0, 100, DAY).unwrap();
    assert!(world.run_until(2000, |_| welcomed.borrow().contains(&payer)));
}
