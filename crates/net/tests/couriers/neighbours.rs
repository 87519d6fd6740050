//! Where a port's other callers lose nothing, a new phone's packets go alone.

use tallyfern_net::datagram::Kind;

use crate::network::*;
use crate::{greeted, wake};

const CLEAN: Weather = Weather { has_clean_neighbours: true, ..FAIR };

#[test]
fn neither_end_sends_a_copy() {
    let mut network = wake(CLEAN, 0);
    assert_eq!(network.now, wake(FAIR, 0).now);
    network.run_until(Network::is_quiet);
    assert_eq!(network.sent.len(), 5 + 1);
}

#[test]
fn an_acknowledgement_rides_on_an_answer_that_takes_a_while() {
    let mut network = greeted(CLEAN);
    for end in [PHONE, SERVER, PHONE] {
        network.say(end, 400);
        network.run_for(ms(350));
    }
    assert_eq!(network.sent.len(), 3);
    network.run_until(Network::is_quiet);
    assert_eq!(network.sent.len(), 4);
}

#[test]
fn a_loss_costs_under_a_second_and_brings_the_copies_back() {
    for end in [PHONE, SERVER] {
        let mut network = greeted(CLEAN);
        let began = network.now;
        network.weather.loss = 1.0;
        network.write(end, 400);
        network.weather.loss = 0.0;
        network.run_until(|it| it.has_all(1 - end));
        assert!(network.now - began < ms(1000), "{:?}", network.now - began);
        for end in [PHONE, SERVER] {
            network.run_until(Network::is_quiet);
            network.sent.clear();
            network.say(end, 400);
            assert_eq!(network.data_bytes(|it| it.to != end), 3 * 400);
        }
    }
}

#[test]
fn the_phone_copies_again_when_its_neighbours_turn_bad() {
    let mut network = greeted(CLEAN);
    network.weather = FAIR;
    network.say(SERVER, 400);
    network.run_until(Network::is_quiet);
    network.say(PHONE, 400);
    assert!(network.data_bytes(|it| it.to == SERVER) > 400);
}

#[test]
fn a_slow_link_and_a_phone_of_an_earlier_release_get_no_lone_packet() {
    let (slow, earlier) =
        (Weather { round_trip: ms(2000), ..CLEAN }, Weather { knows_lone: false, ..CLEAN });
    for weather in [slow, earlier] {
        assert!(wake(weather, 0).sent.iter().all(|it| it.packet.kind != Kind::Lone));
    }
}
