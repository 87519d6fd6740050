//! A cut after every flight, and a leader change or a crash at every write.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Direction, IncomingStage, OutgoingStage};

use crate::scene::*;

/// The phone that is upset.
const HERO: usize = PAYEE;
const OTHER: usize = PAYER;
const CUSTOMERS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    Payer,
    Payee,
    Both,
    /// It is paid in each round trip, so that each draft follows the last, and it pays in between.
    Merchant,
}

impl Part {
    const ALL: [Self; 4] = [Self::Payer, Self::Payee, Self::Both, Self::Merchant];

    /// How many payments it makes, and gets.
    fn payments(self) -> (usize, usize) {
        match self {
            Self::Payer => (1, 0),
            Self::Payee => (0, 1),
            Self::Both => (1, 1),
            Self::Merchant => (1, 1 + CUSTOMERS),
        }
    }

    fn prepare(self, world: &mut World) {
        if self != Self::Payer {
            hold(world, OTHER, HERO, LONG);
        }
        if matches!(self, Self::Payer | Self::Both) {
            world.pay(HERO, OTHER, AMOUNT, DAY).unwrap();
        }
        if self == Self::Merchant {
            world.wake(OTHER);
            world.run_until_quiet();
        }
    }

    fn play(self, world: &mut World) {
        world.wake(HERO);
        for customer in (0..CUSTOMERS).filter(|_| self == Self::Merchant) {
            world.pay(OTHER, HERO, AMOUNT, LONG).unwrap();
            world.run_for(70);
            if customer == CUSTOMERS / 2 {
                // A crash may lose the tap.
                while world.wallet(HERO).balance().sending == 0 {
                    world.pay(HERO, OTHER, AMOUNT, DAY).unwrap();
                }
            }
        }
        world.run_for(1000);
    }
}

/// Its payments that are stored as delivered and as received, and its complaints.
fn ended(world: &World, phone: usize) -> (usize, usize, usize) {
    let (mut delivered, mut received) = (0, 0);
    for payment in world.env.phone_stores[phone].payments.values().filter(|it| !it.is_open()) {
        match &payment.direction {
            Direction::Outgoing(sent) => {
                delivered += usize::from(matches!(sent.stage, OutgoingStage::Delivered { .. }))
            }
            Direction::Incoming(got) => {
                received += usize::from(got.stage == IncomingStage::Received)
            }
        }
    }
    (delivered, received, shown!(world, phone, Trouble))
}

/// Plays each part with steps 1, 2, 3 and so on, until `upset` says that it was not touched.
fn at_every_step(
    replicas: usize,
    least: u32,
    upset: impl Fn(&mut World, Part, u32) -> bool + Sync,
) {
    let play = |part: Part| {
        for step in 1.. {
            let mut world = new_world(Shape { seed: step.into(), replicas, ..shape() });
            part.prepare(&mut world);
            if !upset(&mut world, part, step) {
                assert!(step > least, "{part:?} has only {step} steps");
                break;
            }
            for phone in [HERO, OTHER, HERO] {
                world.wake(phone);
                world.run_for(3000);
            }
            let (made, got) = part.payments();
            let counts = [HERO, OTHER].map(|phone| ended(&world, phone));
            assert_eq!(counts, [(made, got, 0), (got, made, 0)], "{part:?} at step {step}");
            finish_with_no_close(&mut world);
        }
    };
    std::thread::scope(|scope| {
        Part::ALL.into_iter().for_each(|part| _ = scope.spawn(move || play(part)))
    });
}

#[test]
fn every_part_resumes_after_a_sleep_that_follows_any_flight() {
    at_every_step(1, 5, |world, part, frames| {
        world.cut_after(HERO, frames);
        part.play(world);
        !world.phone(HERO).is_online()
    });
}

/// Its payee sleeps, so no outcome can stand in for the word.
#[test]
fn a_payment_beside_a_claim_is_shown_as_saved_in_the_wake_after_any_cut() {
    for awake_ms in (0..700).step_by(25) {
        let mut world = new_world(shape());
        hold(&mut world, OTHER, HERO, LONG);
        world.wake(HERO);
        world.run_for(10);
        world.pay(HERO, OTHER, AMOUNT, DAY).unwrap();
        world.run_for(awake_ms);
        world.sleep(HERO);
        world.run_for(1000);
        world.wake(HERO);
        world.run_for(3000);
        assert_eq!(shown!(world, HERO, Saved), 1, "cut at {awake_ms} ms");
    }
}

#[test]
fn every_part_resumes_after_any_flight_is_lost_with_its_connection() {
    at_every_step(1, 5, |world, part, frames| {
        let left = Rc::new(Cell::new(i64::from(frames)));
        let count = left.clone();
        world.tap(move |frame, _| {
            let is_own = [frame.from, frame.to].contains(&Party::Phone(HERO));
            count.set(count.get() - i64::from(is_own));
            if is_own && count.get() == 0 { Action::Cut } else { Action::Pass }
        });
        part.play(world);
        left.get() <= 0
    });
}

fn crashes(world: &mut World, part: Part, party: Party, edge: u32) -> bool {
    world.crash_at_write(party, edge);
    part.play(world);
    let has_crashed = !world.is_fused(party);
    world.crash_at_write(party, u32::MAX);
    has_crashed
}

#[test]
fn every_part_resumes_after_its_phone_crashes_at_any_write() {
    at_every_step(1, 4, |world, part, edge| crashes(world, part, Party::Phone(HERO), edge));
}

#[test]
fn every_part_resumes_under_a_new_leader_of_its_relay_after_any_write() {
    at_every_step(3, 4, |world, part, edge| crashes(world, part, world.leader(1).unwrap(), edge));
}

#[test]
fn every_part_resumes_under_a_new_leader_of_the_other_relay_after_any_write() {
    at_every_step(3, 1, |world, part, edge| crashes(world, part, world.leader(0).unwrap(), edge));
}
