//! The plain flows, each scripted and then put through every check.

mod amends;
mod breaches;
mod copies;
mod cutoffs;
mod cuts;
mod dead_groups;
mod handovers;
mod histories;
mod liquidity;
mod lives;
mod losses;
mod mid_claim;
mod outages;
mod overloads;
mod payments;
mod races;
mod rare_endings;
mod reorgs;
mod rollbacks;
mod round_trips;
mod slow_links;
mod takeovers;
mod waits;

use tallyfern_sim::{Action, Frame, Party, World};
use tallyfern_wallet::{Direction, Event, Expiry, OutgoingStage, Payment};
use tallyfern_wire::{Amount, Height};

const BALANCE: Amount = 1_000_000;
const AMOUNT: Amount = 5000;
/// Relay 0's fee for `AMOUNT`.
const FEE: Amount = 6;
const LONG: Expiry = Expiry::After(200);

/// Gives the phone coverage until it has nothing more to say.
fn visit(world: &mut World, phone: usize) {
    world.wake(phone);
    world.run_until_quiet();
    world.sleep(phone);
}

/// Has `AMOUNT` held for `to`, and gives its expiry.
fn hold(world: &mut World, from: usize, to: usize, expiry: Expiry) -> Height {
    world.pay(from, to, AMOUNT, expiry).unwrap();
    visit(world, from);
    let saved = world.events(from).rev().find_map(|event| match event {
        Event::Saved { expiry, .. } => Some(*expiry),
        _ => None,
    });
    saved.expect("the payment is saved")
}

/// How many events of this kind the phone has shown.
macro_rules! shown {
    ($world:expr, $phone:expr, $kind:ident) => {
        $world
            .events($phone)
            .filter(|it| matches!(it, tallyfern_wallet::Event::$kind { .. }))
            .count()
    };
}
use shown;

/// How many of its own payments the phone has ended with no proof of how.
fn left_elsewhere(world: &World, phone: usize) -> usize {
    let is_left = |it: &&Payment| matches!(&it.direction, Direction::Outgoing(sent) if sent.stage == OutgoingStage::Elsewhere);
    world.env.phone_stores[phone].payments.values().filter(is_left).count()
}

/// Those who have broadcast a commitment, in order.
fn closers(world: &World) -> Vec<Party> {
    world.env.history.commitments.iter().map(|close| close.party).collect()
}

/// Drops the first frame that passes `test`, and stops the world at that instant.
fn run_until_dropped(world: &mut World, test: impl Fn(&Frame) -> bool + 'static) {
    let dropped = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = dropped.clone();
    world.tap(move |frame, _| {
        seen.set(seen.get() || test(frame));
        if test(frame) { Action::Drop } else { Action::Pass }
    });
    assert!(world.run_until(20_000, |_| dropped.get()), "no such frame was sent");
    world.remove_taps();
}
