//! What a relay answers to a claim once the payment has no record.

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::World;
use tallyfern_sim::cheats::say;
use tallyfern_wire::Preimage;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Verdict;

use super::{GUEST, HOST, OWN};
use crate::scene::*;

fn is_called_delivered(world: &mut World, preimage: Preimage) -> bool {
    let answers = Rc::new(RefCell::new(Vec::new()));
    let heard = answers.clone();
    world.rewrite((HOST, GUEST), move |all: &mut Vec<ToPeer>| {
        heard.borrow_mut().extend(all.iter().filter_map(|it| match it {
            ToPeer::Verdict(_, verdict) => Some(*verdict == Verdict::Delivered),
            ToPeer::AwaitToken(_) => Some(false),
            _ => None,
        }))
    });
    assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Claimed(preimage)));
    wait(world, |_| !answers.borrow().is_empty());
    answers.take()[0]
}

/// By the leader that ended the payment, and by the next.
fn answers_about_the_payment(world: &mut World) -> [bool; 2] {
    let preimage = payment_secret(world, PAYER, 0).preimage();
    visit(world, PAYER);
    let first = is_called_delivered(world, preimage);
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(20_000);
    [first, is_called_delivered(world, preimage)]
}

#[test]
fn a_payment_that_never_was_is_not_called_delivered() {
    assert!(!is_called_delivered(&mut World::new(shape(2)), OWN));
}

#[test]
fn a_refunded_payment_is_not_called_delivered_once_its_record_is_gone() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    world.run_to_height(world.cutoff(expiry) + 5);
    assert_eq!(answers_about_the_payment(&mut world), [false; 2]);
}

#[test]
fn a_delivered_payment_is_still_called_delivered_once_its_record_is_gone() {
    let mut world = World::new(shape(2));
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    assert_eq!(answers_about_the_payment(&mut world), [true; 2]);
}
