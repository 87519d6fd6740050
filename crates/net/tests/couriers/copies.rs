//! Which flights get a copy, and what that rides on.

use crate::greeted;
use crate::network::*;

#[test]
fn what_nobody_awaits_gets_no_copy() {
    let mut network = greeted(FAIR);
    network.write_unhurried(PHONE, 1500);
    network.run_until(Network::is_quiet);
    assert!(network.has_all(SERVER));
    assert_eq!(network.data_bytes(|_| true), 1500);
}

#[test]
fn its_loss_does_not_hold_up_an_awaited_flight_behind_it() {
    let mut network = greeted(FAIR);
    network.weather.loss = 1.0;
    network.write_unhurried(PHONE, 1500);
    network.weather.loss = 0.0;
    network.run_for(ms(50));
    let began = network.now;
    network.say(PHONE, 1000);
    assert_eq!(network.now, began + FAIR.round_trip / 2);
}

/// A relay's four answers to a claim, of which the first `lost` packets are lost.
fn dribble(lost: usize) -> Network {
    let mut network = greeted(FAIR);
    for turn in 0..4 {
        network.weather.loss = f64::from(turn < lost);
        network.write(SERVER, 50);
        network.run_for(ms(20));
    }
    network
}

#[test]
fn copies_ride_on_the_next_flights() {
    let mut network = dribble(0);
    network.run_until(Network::is_quiet);
    assert_eq!(network.sent.iter().filter(|it| it.to == PHONE).count(), 4 + 2);
    let mut network = dribble(2);
    network.run_for(FAIR.round_trip / 2 - ms(20));
    assert!(network.has_all(PHONE));
}

#[test]
fn a_phone_that_has_vanished_is_soon_sent_nothing_again_and_gets_all_once_it_pings() {
    let mut network = greeted(Weather { has_tcp: false, ..FAIR });
    network.weather.loss = 1.0;
    for _ in 0..3 {
        network.write(SERVER, 200);
        network.run_for(ms(1000));
    }
    network.run_for(ms(80_000));
    assert!(network.sent.len() <= 13, "{}", network.sent.len());
    network.weather.loss = 0.0;
    network.write(PHONE, 5);
    network.run_for(FAIR.round_trip);
    assert!(network.has_all(PHONE));
}

#[test]
fn what_nobody_awaits_waits_for_that_ping_after_three_tries() {
    let mut network = greeted(Weather { has_tcp: false, ..FAIR });
    network.weather.loss = 1.0;
    network.write_unhurried(SERVER, 40);
    network.run_for(ms(20_000));
    assert_eq!(network.sent.len(), 3);
    network.weather.loss = 0.0;
    network.write(PHONE, 5);
    network.run_for(FAIR.round_trip);
    assert!(network.has_all(PHONE));
}
