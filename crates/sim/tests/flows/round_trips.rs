//! How many round trips and updates a payment takes, whatever else its phone is doing.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, hold, shown, visit};

const RTT_MS: u64 = 400;
const SERVERS_MS: u64 = 150;
const PAYER: usize = 0;
/// Awake all the time, so that outcomes come in the middle of the payer's session.
const MERCHANT: usize = 1;
const SLEEPER: usize = 2;
const OTHER: usize = 3;
const DAY: Expiry = Expiry::After(43_200);

#[derive(Clone, Copy, Debug)]
struct Wake {
    letters: bool,
    outcome: bool,
    standing_hold: bool,
}

impl Wake {
    fn all() -> impl Iterator<Item = Self> {
        (0..8).map(|it| Self {
            letters: it & 1 > 0,
            outcome: it & 2 > 0,
            standing_hold: it & 4 > 0,
        })
    }

    fn prepare(self, world: &mut World) {
        if self.standing_hold {
            hold(world, PAYER, SLEEPER, DAY);
        }
        if self.outcome {
            hold(world, PAYER, OTHER, DAY);
            visit(world, OTHER);
        }
        if self.letters {
            // From both relays, and one so near its cutoff that it gets a claim lock of its own.
            hold(world, OTHER, PAYER, DAY);
            hold(world, SLEEPER, PAYER, Expiry::After(45));
        }
    }
}

/// Wakes the payer, who taps at these times after that. Gives the longest wait for *saved*, from
/// when the hello can leave: the simulator's links take a round trip to dial, as TCP's do.
fn longest_wait_ms(world: &mut World, taps_ms: impl Iterator<Item = u64>) -> u64 {
    let woke_ms = world.now_ms();
    let mut taps = vec![(world.pay(PAYER, MERCHANT, 10, DAY).unwrap(), woke_ms)];
    world.wake(PAYER);
    for tap_ms in taps_ms {
        world.run_for(woke_ms + tap_ms - world.now_ms());
        taps.push((world.pay(PAYER, MERCHANT, 10, DAY).unwrap(), world.now_ms()));
    }
    visit(world, PAYER);
    let wait_ms = |(tapped, tapped_ms)| {
        let mut events = world.env.history.events.iter();
        let saved = events.find(|it| matches!(it.what, Event::Saved { id, .. } if id == tapped));
        saved.expect("it is saved").at_ms - u64::max(tapped_ms, woke_ms + RTT_MS)
    };
    taps.into_iter().map(wait_ms).max().unwrap()
}

fn world() -> World {
    let mut world = World::new(Shape { phone_rtt_ms: RTT_MS, ..Shape::default() });
    world.wake(MERCHANT);
    // It guesses the height from the last that it has heard.
    visit(&mut world, PAYER);
    world
}

#[test]
fn a_payer_is_saved_in_two_round_trips_and_paid_in_four() {
    for wake in Wake::all() {
        let mut world = world();
        wake.prepare(&mut world);
        let woke_ms = world.now_ms();
        let wait_ms = longest_wait_ms(&mut world, std::iter::empty());
        assert!(wait_ms <= 2 * RTT_MS + SERVERS_MS, "{wake:?}: {wait_ms} ms");
        let is_late = |it: &&tallyfern_sim::Noted<Event>| {
            it.party == Party::Phone(PAYER)
                && matches!(it.what, Event::Received { .. })
                && it.at_ms > woke_ms + (1 + 4) * RTT_MS + SERVERS_MS
        };
        assert_eq!(world.env.history.events.iter().filter(is_late).count(), 0, "{wake:?}");
        assert_eq!(shown!(world, PAYER, Received), 2 * usize::from(wake.letters));
        world.finish();
    }
}

#[test]
fn a_tap_at_any_moment_of_another_update_is_saved_within_four_round_trips() {
    for wake in Wake::all() {
        let mut world = world();
        wake.prepare(&mut world);
        // Letters and outcomes keep arriving too.
        world.wake(OTHER);
        (0..3).for_each(|_| _ = world.pay(OTHER, PAYER, AMOUNT, DAY).unwrap());
        let wait_ms = longest_wait_ms(&mut world, (1..60).map(|tap| tap * RTT_MS / 5 + 7));
        assert!(wait_ms <= 4 * RTT_MS + SERVERS_MS, "{wake:?}: {wait_ms} ms");
        world.finish();
    }
}

#[test]
fn a_lone_tap_is_saved_within_four_round_trips_whenever_it_comes() {
    let mut world = world();
    for tap_ms in (0..10 * RTT_MS).step_by(RTT_MS as usize / 4) {
        hold(&mut world, OTHER, PAYER, DAY);
        let wait_ms = longest_wait_ms(&mut world, [tap_ms].into_iter());
        assert!(wait_ms <= 4 * RTT_MS + SERVERS_MS, "a tap at {tap_ms} ms: {wait_ms} ms");
    }
    world.finish();
}

#[test]
fn an_idle_phone_leaves_its_towers_alone_and_still_pays_and_is_paid_in_time() {
    let mut world = world();
    world.wake(PAYER);
    world.run_until_quiet();
    let questions = Rc::new(Cell::new(0));
    let count = questions.clone();
    world.tap(move |frame, _| {
        let is_question = |it: &ToRelay| matches!(it, ToRelay::Ask(_));
        if matches!(frame.from, Party::Phone(_)) && frame.messages().iter().any(is_question) {
            count.set(count.get() + 1);
        }
        Action::Pass
    });
    world.run_for(300_000);
    assert_eq!(questions.get(), 0);
    world.pay(PAYER, MERCHANT, AMOUNT, DAY).unwrap();
    assert!(world.run_until(4 * RTT_MS, |world| shown!(world, PAYER, Saved) == 1));
    assert!(world.run_until(5 * RTT_MS, |world| shown!(world, MERCHANT, Received) == 1));
    world.finish();
}

#[test]
fn on_a_busy_relay_a_delivered_hold_rides_on_the_next_payment_or_goes_after_a_minute() {
    const PHONES: usize = 64;
    let mut world = World::new(Shape { phones: PHONES, relays: 1, ..Shape::default() });
    (0..PHONES).for_each(|phone| world.wake(phone));
    let state = |world: &World| {
        let state = world.wallet(PAYER).channel().unwrap().state();
        (state.number, state.locks.len())
    };
    for paid in 1..=3 {
        world.pay(PAYER, MERCHANT, AMOUNT, DAY).unwrap();
        world.run_for(5000);
        assert_eq!(shown!(world, PAYER, Delivered), paid);
        assert_eq!(state(&world), (paid as u64, 1), "one update for each payment");
        assert!(world.wallet(PAYER).is_synced());
    }
    world.run_for(60_000);
    assert_eq!(state(&world), (4, 0));

    // A phone that sleeps first has it settled in its next wake.
    world.pay(PAYER, MERCHANT, AMOUNT, DAY).unwrap();
    world.run_for(5000);
    world.sleep(PAYER);
    world.wake(PAYER);
    assert!(world.run_until(5000, |world| world.wallet(PAYER).is_synced()));
    assert_eq!(state(&world), (6, 0));
    world.finish();
}
