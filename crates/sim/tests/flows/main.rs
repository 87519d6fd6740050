//! The plain flows, each scripted and then put through every check.

mod amends;
mod bare_reveals;
mod batching;
mod brakes;
mod breaches;
mod busy_towers;
mod called_off;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod cut_leaders;
mod cutoffs;
mod cuts;
mod dead_groups;
mod departures;
mod diaries;
mod disasters;
mod expiries;
mod grants;
mod handovers;
mod histories;
mod idle_redials;
mod interrupted;
mod large_backups;
mod last_words;
mod later_releases;
mod liquidity;
mod lives;
mod long_outboxes;
mod losses;
mod lossy_links;
mod lost_sites;
mod mid_claim;
mod no_refuge;
mod notes;
mod operators;
mod orders;
mod outages;
mod overloads;
mod owed_records;
mod passes;
mod payments;
mod races;
mod rare_endings;
mod renewals;
mod reorgs;
mod rollbacks;
mod round_trips;
mod shortfalls;
mod silent_chain;
mod slow_links;
mod stall;
mod steps;
mod summons;
mod takeovers;
mod tight_hosts;
mod trickles;
mod waiting_phones;
mod waits;
mod waivers;
mod young_channels;

use common::{AMOUNT, closers, hold, shown, visit};
use tallyfern_sim::{Action, Frame, World};
use tallyfern_wallet::{Direction, Expiry, OutgoingStage, Payment};
use tallyfern_wire::Amount;

const BALANCE: Amount = 1_000_000;
/// Relay 0's fee for `AMOUNT`.
const FEE: Amount = 6;
const LONG: Expiry = Expiry::After(200);

/// How many of its own payments the phone has ended with no proof of how.
fn left_elsewhere(world: &World, phone: usize) -> usize {
    let is_left = |it: &&Payment| matches!(&it.direction, Direction::Outgoing(sent) if sent.stage == OutgoingStage::Elsewhere);
    world.env.phone_stores[phone].payments.values().filter(is_left).count()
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
