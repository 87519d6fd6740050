//! What a relay says that its payments have waited for.

use tallyfern_admin::{Culprit, Holdup, Slowest, Traffic, Wait};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::RelayId;

use crate::{LONG, hold, visit};

const RTT_MS: u64 = 400;
const DELAY_MS: u64 = 700;
const PAYER: usize = 0;
const PAYEE: usize = 1;

/// Of one payment from relay 0 to relay 1.
fn wait_to_be_paid(shape: Shape, hinder: impl Fn(&mut World)) -> Wait {
    let mut world = World::new(Shape { phone_rtt_ms: RTT_MS, ..shape });
    hold(&mut world, PAYER, PAYEE, LONG);
    hinder(&mut world);
    visit(&mut world, PAYEE);
    world.run_for(2000);
    assert_eq!(world.leader_status(0).traffic.saved.latencies().count(), 1);
    let paid = world.leader_status(1).traffic.paid.clone();
    assert_eq!(paid.latencies().count(), 1);
    paid
}

fn slowest(paid: &Wait) -> (&'static str, Culprit) {
    let slowest = Slowest::of([(RelayId(1), paid)]).unwrap();
    (slowest.step, slowest.culprit)
}

#[test]
fn a_calm_wait_is_three_round_trips_and_little_else() {
    let paid = wait_to_be_paid(Shape::default(), |_| ());
    let steps_ms = Holdup::STEPS.map(|step| paid.mean_ms(step));
    assert_eq!(steps_ms.iter().sum::<u64>(), paid.latencies().sum_ms);
    assert_eq!((paid.mean_ms("phones") + RTT_MS / 2) / RTT_MS, 3, "{paid:?}");
    assert!(paid.latencies().sum_ms < 4 * RTT_MS, "{paid:?}");
}

#[test]
fn a_slow_peer_is_named() {
    let paid = wait_to_be_paid(Shape::default(), |world| {
        world.delay(world.leader(0).unwrap(), world.leader(1).unwrap(), DELAY_MS);
    });
    assert_eq!(slowest(&paid), ("trunks", Culprit::Relay(RelayId(0))), "{paid:?}");
}

#[test]
fn slow_towers_are_named() {
    let paid = wait_to_be_paid(Shape::default(), |world| {
        let (leader, towers) = (world.leader(1).unwrap(), 0..Shape::default().towers);
        towers.for_each(|tower| world.delay(Party::Tower(tower), leader, DELAY_MS));
    });
    assert!(matches!(slowest(&paid), ("towers", Culprit::Towers(Some(_)))), "{paid:?}");
}

/// The payer wakes with a payment, and its relay's towers answer late.
fn traffic_with_slow_towers(expiry: Expiry, delay_ms: u64) -> Traffic {
    let mut world = World::new(Shape { phone_rtt_ms: RTT_MS, ..Shape::default() });
    world.run_for(10_000);
    let (leader, towers) = (world.leader(0).unwrap(), 0..Shape::default().towers);
    towers.for_each(|tower| world.delay(Party::Tower(tower), leader, delay_ms));
    let before = world.leader_status(0).traffic.clone();
    world.pay(PAYER, PAYEE, 1000, expiry).unwrap();
    visit(&mut world, PAYER);
    world.leader_status(0).traffic.since(&before)
}

#[test]
fn an_offer_that_waited_for_the_height_is_timed_from_the_hello() {
    // Its life is too short for a guess of the height.
    let Traffic { saved, .. } = traffic_with_slow_towers(Expiry::After(40), DELAY_MS);
    assert_eq!(saved.latencies().count(), 1);
    assert!(saved.mean_ms("towers") >= DELAY_MS, "{saved:?}");
}

#[test]
fn the_towers_that_keep_a_payer_waiting_after_saved_are_timed() {
    let Traffic { stored, .. } = traffic_with_slow_towers(LONG, DELAY_MS);
    assert!(stored.mean_ms("towers") >= DELAY_MS, "{stored:?}");
}

#[test]
fn a_lack_of_room_is_a_wait_for_the_chain() {
    let paid = wait_to_be_paid(Shape { phone_room: 1, ..Shape::default() }, |_| ());
    assert_eq!(slowest(&paid), ("splices", Culprit::Chain), "{paid:?}");
    assert!(paid.mean_ms("splices") > paid.mean_ms("phones"), "{paid:?}");
}
