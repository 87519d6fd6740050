//! What is sent again into a full queue only keeps it full.

use crate::greeted;
use crate::network::*;

const NEAR: Weather = Weather { round_trip: std::time::Duration::from_millis(2), ..FAIR };

/// How often the phone sends these bytes, once a queue has made the round trip 400 ms longer.
fn sendings(bytes: usize, prepare: impl FnOnce(&mut Network)) -> usize {
    let mut network = greeted(NEAR);
    for _ in 0..20 {
        network.say(PHONE, 5);
        network.run_until(Network::is_quiet);
    }
    prepare(&mut network);
    network.weather.round_trip += ms(400);
    network.sent.clear();
    network.say(PHONE, bytes);
    network.run_until(Network::is_quiet);
    network.data_bytes(|it| it.to == SERVER) / bytes
}

#[test]
fn a_link_that_has_been_told_of_a_crowd_outwaits_a_full_queue() {
    assert!(sendings(300, |_| {}) > 1);
    assert_eq!(sendings(300, |network| network.ends[PHONE].courier.note_crowd()), 1);
}

#[test]
fn so_does_the_ping_of_a_phone_that_has_long_been_idle_and_no_other() {
    assert!(sendings(5, |network| network.run_for(ms(4000))) > 1);
    assert_eq!(sendings(5, |network| network.run_for(ms(20_000))), 1);
}
