//! An overloaded relay greets no more phones than it can serve.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_relay::{Gate, Input, Output, Relay};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::ConnectionId;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::tower::ToTower;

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
    let tags = [1, 2, 3].map(|phone| world.wallet(phone).channel().unwrap().terms().tag());
    // The greetings of one turn leave together, so only its questions to towers show the order.
    world.tap(move |frame, _| {
        let mut phones = Vec::new();
        match (frame.from, frame.to) {
            (Party::Replica(..), Party::Phone(phone @ 1..)) => phones.push(phone),
            (Party::Replica(..), Party::Tower(_)) => {
                for message in frame.messages() {
                    let ToTower::Ask { tag, .. } = message else { continue };
                    phones.extend(tags.iter().position(|it| *it == tag).map(|it| it + 1));
                }
            }
            _ => {}
        }
        phones.retain(|phone| !seen.borrow().contains(phone));
        seen.borrow_mut().extend(phones);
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

#[test]
fn a_tool_that_looks_for_the_leader_is_answered_all_the_same() {
    let mut world = World::new(Shape::default());
    let hello = Rc::new(RefCell::new(Vec::new()));
    let seen = hello.clone();
    world.tap(move |frame, _| {
        if frame.is_hello && frame.from == Party::Phone(0) {
            seen.replace(frame.bytes.clone());
        }
        Action::Pass
    });
    crate::visit(&mut world, 0);
    let state = world.replica_state(world.leader(0).unwrap());
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    let (connection, peer) = (ConnectionId(1), Secret([9; 32]).link_key().public());
    relay.handle(0, Input::Overloaded);
    relay.handle(0, Input::Accepted { connection, peer, hello: hello.take() });
    let mut gate = Gate::default();
    gate.pass(relay.poll(0));
    assert!(gate.on_committed(1).any(|it| matches!(it, Output::Send { .. })));
}
