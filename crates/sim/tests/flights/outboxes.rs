//! An outbox that goes with the hello, alone and beside letters.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::codec;
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::phone::{
    Hello, MAX_EARLY_OFFERS, MAX_LONG_HELLO_BYTES, MAX_QUICK_HELLO_BYTES, ToPhone, ToRelay,
};

use crate::hellos::record_hellos;
use crate::scene::*;

const RTT_MS: u64 = 400;
const HERO: usize = PAYEE;
const OTHER: usize = PAYER;

fn before_a_wake(rtt_ms: u64, queued: usize, letters: usize) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: rtt_ms, ..shape() });
    (0..letters).for_each(|_| _ = world.pay(OTHER, HERO, AMOUNT, DAY).unwrap());
    visit(&mut world, OTHER);
    (0..queued).for_each(|_| _ = world.pay(HERO, OTHER, 100, DAY).unwrap());
    world
}

/// Wakes the phone. Gives the round trips until each payment is saved, and until each is received.
fn round_trips(world: &mut World) -> [Vec<u64>; 2] {
    let down = Heard::between(world, DOWN);
    visit(world, HERO);
    let hello_ms = down.times(is_welcome)[0] - RTT_MS / 2;
    let of = |is_it: fn(&Event) -> bool| {
        let own = world.env.history.events.iter().filter(|it| it.party == Party::Phone(HERO));
        Vec::from_iter(own.filter(|it| is_it(&it.what)).map(|it| (it.at_ms - hello_ms) / RTT_MS))
    };
    [of(|it| matches!(it, Event::Saved { .. })), of(|it| matches!(it, Event::Received { .. }))]
}

#[test]
fn a_usual_outbox_is_saved_in_two_round_trips_whether_or_not_letters_wait() {
    for queued in [1, 4, MAX_EARLY_OFFERS] {
        for letters in [0, 1, 5] {
            let mut world = before_a_wake(RTT_MS, queued, letters);
            let [saved, received] = round_trips(&mut world);
            assert_eq!(saved, vec![2; queued], "{letters} letters");
            assert_eq!(received, vec![PAID_IN; letters], "{queued} queued");
        }
    }
}

const PAID_IN: u64 = 3;

#[test]
fn the_rest_of_an_outbox_of_60_follows_a_round_trip_later() {
    let mut world = before_a_wake(RTT_MS, 60, 0);
    let hellos = record_hellos(&mut world, true);
    let [saved, _] = round_trips(&mut world);
    assert_eq!(saved, [vec![2; MAX_EARLY_OFFERS], vec![3; 60 - MAX_EARLY_OFFERS]].concat());
    assert!(hellos.borrow()[0].len() <= MAX_LONG_HELLO_BYTES);
}

#[test]
fn a_payment_that_needs_the_true_height_keeps_no_other_out_of_the_hello() {
    let mut world = before_a_wake(RTT_MS, 0, 0);
    world.run_for(20_000);
    for expiry in [DAY, SHORT, DAY] {
        world.pay(HERO, OTHER, 100, expiry).unwrap();
    }
    assert_eq!(round_trips(&mut world)[0], [2, 2, 3]);
}

/// On a real link the frames of one flight arrive apart, and the relay would propose the first alone.
#[test]
fn a_batch_of_offers_and_its_guess_share_one_frame() {
    let mut world = before_a_wake(RTT_MS, 1000, 0);
    let largest = Rc::new(Cell::new(0));
    let seen = largest.clone();
    world.tap(move |frame, _| {
        let all = if (frame.from, frame.to) == UP { frame.messages() } else { Vec::new() };
        let offers = all.iter().filter(|it| matches!(it, ToRelay::Offer(_))).count();
        assert!(offers == 0 || all.iter().any(|it| matches!(it, ToRelay::Presigned(_))));
        seen.set(seen.get().max(offers));
        Action::Pass
    });
    visit(&mut world, HERO);
    assert_eq!((largest.get(), shown!(world, HERO, Saved)), (MAX_BATCH, 1000));
}

#[test]
fn the_first_batch_of_a_long_outbox_is_timed_so_that_later_ones_can_grow() {
    let mut world = before_a_wake(RTT_MS, 200, 0);
    let up = Heard::between(&mut world, UP);
    world.wake(HERO);
    wait(&mut world, |world| shown!(world, HERO, Saved) > 0);
    assert_eq!(up.count(|it| matches!(it, ToRelay::Ping)), 1);
}

#[test]
fn on_a_slow_link_a_hello_stays_in_one_datagram() {
    let mut world = before_a_wake(2000, 8, 0);
    let hellos = record_hellos(&mut world, true);
    visit(&mut world, HERO);
    assert_eq!(shown!(world, HERO, Saved), 8);
    assert!(hellos.borrow()[0].len() <= MAX_QUICK_HELLO_BYTES);
}

fn lose_long_hellos(world: &mut World) {
    world.tap(|frame, _| {
        let hello = codec::decode::<Hello>(&frame.bytes).ok().filter(|_| frame.is_hello);
        if let Some(short) = hello.and_then(|it| it.stand_in()) {
            frame.bytes = short;
        }
        Action::Pass
    });
}

#[test]
fn an_outbox_whose_long_hello_is_lost_goes_ahead_of_the_letters_one_round_trip_late() {
    // The longer greeting has several frames, which is no sign of a narrow link.
    for (queued, letters) in [(1, 2), (8, 2), (12, 12)] {
        let mut world = before_a_wake(RTT_MS, queued, letters);
        lose_long_hellos(&mut world);
        assert_eq!(round_trips(&mut world), [vec![3; queued], vec![PAID_IN + 1; letters]]);
        finish_with_no_close(&mut world);
    }
}

#[test]
fn on_a_slow_link_offers_that_have_missed_the_hello_delay_no_letter() {
    let mut world = before_a_wake(2000, 1, 2);
    lose_long_hellos(&mut world);
    let (up, down) = (Heard::between(&mut world, UP), Heard::between(&mut world, DOWN));
    visit(&mut world, HERO);
    assert!(up.times(is_reveal)[0] < down.times(is_welcome)[0] + 2 * 2000);
    finish_with_no_close(&mut world);
}

#[test]
fn a_short_lived_payment_beside_letters_is_saved_in_three_round_trips() {
    for queued in [0, 2] {
        let mut world = before_a_wake(RTT_MS, queued, 2);
        world.run_for(20_000);
        world.pay(HERO, OTHER, 100, SHORT).unwrap();
        let saved = [vec![2; queued], vec![3]].concat();
        assert_eq!(round_trips(&mut world), [saved, vec![PAID_IN + 1; 2]]);
        finish_with_no_close(&mut world);
    }
}

/// Such a letter has its lock as soon as it is released.
#[test]
fn offers_that_go_first_cost_a_letter_from_the_same_relay_only_one_round_trip() {
    let mut world = new_world(Shape { phones: 4, phone_rtt_ms: RTT_MS, ..shape() });
    hold(&mut world, HERO + 2, HERO, DAY);
    world.pay(HERO, OTHER, 100, DAY).unwrap();
    lose_long_hellos(&mut world);
    assert_eq!(round_trips(&mut world), [[3], [PAID_IN + 1]]);
    finish_with_no_close(&mut world);
}

/// An urgent letter has no blank draft, so its claim waits for the channel.
#[test]
fn a_long_outbox_goes_ahead_of_an_urgent_letter_only_once() {
    let mut world = before_a_wake(RTT_MS, 0, 0);
    hold(&mut world, OTHER, HERO, LONG);
    (0..1000).for_each(|_| _ = world.pay(HERO, OTHER, 100, DAY).unwrap());
    lose_long_hellos(&mut world);
    let [saved, received] = round_trips(&mut world);
    assert_eq!((saved[0], received), (3, vec![PAID_IN + 2]));
}

#[test]
fn towers_that_are_a_little_late_cost_a_wake_no_round_trip() {
    let mut world = before_a_wake(RTT_MS, 2, 2);
    (0..3).for_each(|tower| world.delay(PAYEES_RELAY, Party::Tower(tower), 300));
    let down = Heard::between(&mut world, DOWN);
    visit(&mut world, HERO);
    assert_eq!(down.count(|it| matches!(it, ToPhone::LookAgain(_))), 0);
    assert!(down.times(has_blank_locks)[0] <= down.times(is_welcome)[0]);
}

#[test]
fn a_cut_at_any_moment_of_offers_that_go_first_loses_nothing() {
    for cut_ms in (RTT_MS..6 * RTT_MS).step_by(RTT_MS as usize / 2) {
        let mut world = before_a_wake(RTT_MS, 1, 2);
        world.run_for(20_000);
        world.pay(HERO, OTHER, 100, SHORT).unwrap();
        world.wake(HERO);
        world.run_for(cut_ms + RTT_MS / 4);
        world.vanish(HERO);
        world.run_for(1000);
        visit(&mut world, HERO);
        assert_eq!((shown!(world, HERO, Saved), shown!(world, HERO, Received)), (2, 2), "{cut_ms}");
        finish_with_no_close(&mut world);
    }
}

#[test]
fn on_a_link_that_has_become_narrow_a_long_outbox_that_was_missed_leaves_the_link_to_the_letters() {
    let mut world = before_a_wake(RTT_MS, MAX_EARLY_OFFERS, 1);
    (world.env.shape.phone_kbit_s, world.env.shape.phone_rtt_ms) = (Some(8), 600);
    lose_long_hellos(&mut world);
    let up = Heard::between(&mut world, UP);
    world.wake(HERO);
    assert!(world.run_until(60_000, |world| shown!(world, HERO, Saved) == MAX_EARLY_OFFERS));
    assert!(up.times(is_reveal)[0] <= up.times(|it| matches!(it, ToRelay::Offer(_)))[0]);
}
