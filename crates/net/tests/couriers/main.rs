//! What is sent when, and by which way. All times are simulated.

mod copies;
mod crowds;
mod neighbours;
mod network;

use std::ops::Range;
use std::time::Duration;

use bytes::BytesMut;
use network::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::CloseCause;
use tallyfern_net::datagram::{
    CleanRun, Courier, Hello, Kind, MAX_WINDOW_BYTES, Outlook, Packet, Tail, WINDOW_BYTES, Way,
    first_answer_bytes,
};

const SERVICE: Duration = Duration::from_millis(30);

/// A payee's three exchanges.
fn wake(weather: Weather, seed: u64) -> Network {
    wake_after(CleanRun::default(), weather, seed)
}

fn wake_after(clean_run: CleanRun, weather: Weather, seed: u64) -> Network {
    let mut network = Network::after(clean_run, weather, seed);
    for (up, down) in [(0, 900), (400, 200), (900, 200)] {
        network.say(PHONE, up);
        network.run_for(SERVICE);
        network.say(SERVER, down);
    }
    network
}

fn greeted(weather: Weather) -> Network {
    let mut network = Network::new(weather, 0);
    network.say(SERVER, 100);
    network.run_until(Network::is_quiet);
    network.sent.clear();
    network
}

#[test]
fn both_streams_arrive_whole_and_in_order_in_any_weather() {
    for seed in 0..150 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let weather = Weather {
            round_trip: ms(random.random_range(1..3000)),
            loss: random.random_range(0.0..0.4),
            doubled: random.random_range(0.0..0.3),
            has_fades: random.random(),
            jitter: ms(random.random_range(0..1000)),
            per_byte: ms(random.random_range(0..2)),
            max_bytes: if random.random() { 1200 } else { 548 },
            has_tcp: random.random(),
            has_clean_neighbours: seed % 5 > 2,
            knows_lone: seed % 5 < 4,
            trusts_datagrams: seed % 2 == 1,
            queue_bytes: [u32::MAX, 64_000, 5000][seed as usize % 3],
        };
        let mut network = Network::new(weather, seed);
        network.say(SERVER, 1 + seed as usize * 100);
        for turn in 0..20 {
            let (end, pause) = (random.random_range(0..2), random.random_range(0..800));
            let most = [10, 10, 500, 500, 3000, 3000, 30_000, 150_000][random.random_range(0..8)];
            let bytes = random.random_range(1..most);
            if random.random_bool(0.1) {
                network.phone_address = address(10 + turn);
            }
            network.write(end, bytes);
            network.run_for(ms(pause));
        }
        // A phone that has moved is found again by its pings.
        while !(network.has_all(PHONE) && network.has_all(SERVER)) {
            network.say(PHONE, 5);
            network.run_for(ms(20_000));
            assert!(network.now < ms(3_600_000), "seed {seed}");
        }
        network.write(PHONE, seed as usize % 3 * 700);
        network.close(PHONE);
        network.run_until(|it| it.ends[SERVER].courier.peer_has_closed());
    }
}

#[test]
fn a_lost_packet_costs_a_fraction_of_a_round_trip() {
    let p99 = |loss, has_fades| {
        let weather = Weather { loss, has_fades, ..FAIR };
        let mut times: Vec<_> = (0..1000).map(|seed| wake(weather, seed).now).collect();
        times.sort();
        times[990]
    };
    assert_eq!(p99(0.0, false), 3 * (FAIR.round_trip + SERVICE));
    for (loss, has_fades, most_ms) in
        [(0.035, false, 1200), (0.07, false, 1450), (0.07, true, 2000)]
    {
        let p99 = p99(loss, has_fades);
        assert!(p99 <= ms(most_ms), "{p99:?} at {loss}");
    }
}

#[test]
fn a_fast_link_carries_a_flight_twice_or_a_small_one_three_times_and_then_falls_quiet() {
    let mut network = wake(FAIR, 0);
    network.run_until(Network::is_quiet);
    assert_eq!(network.data_bytes(|_| true), 2 * 1800 + 3 * 800);
    assert!(network.ip_bytes() < 6000 + 1400, "{}", network.ip_bytes());
    assert!(network.ends.iter().all(|end| end.courier.held_bytes() == 0));
}

#[test]
fn large_flights_get_no_copy_on_a_link_that_has_long_lost_nothing_and_two_after_a_loss() {
    let mut network = greeted(FAIR);
    let sendings = |network: &mut Network| {
        network.run_until(Network::is_quiet);
        network.sent.clear();
        network.say(SERVER, 1000);
        network.run_until(Network::is_quiet);
        network.data_bytes(|_| true) / 1000
    };
    network.say(PHONE, 250_000);
    assert_eq!(sendings(&mut network), 1);
    network.weather.loss = 1.0;
    network.write(PHONE, 1000);
    network.weather.loss = 0.0;
    assert_eq!(sendings(&mut network), 3);
}

#[test]
fn once_a_queue_has_passed_for_a_loss_nothing_is_copied_for_about_a_wake() {
    let mut network = greeted(FAIR);
    network.weather.round_trip = ms(600);
    network.say(PHONE, 400);
    network.run_until(Network::is_quiet);
    let mut sendings = || {
        network.weather = FAIR;
        network.sent.clear();
        network.say(PHONE, 400);
        network.run_until(Network::is_quiet);
        network.data_bytes(|_| true) / 400
    };
    let sendings = Vec::from_iter((0..30).map(|_| sendings()));
    assert!(sendings[..15] == [1; 15] && sendings[29] > 1, "{sendings:?}");
}

/// So many wakes in a row, each with the run that the last has left. Gives the bytes of their streams.
fn wakes(run: &mut CleanRun, weather: Weather, seeds: Range<u64>) -> Vec<(usize, Duration)> {
    let each = |seed| {
        let mut network = wake_after(*run, weather, seed);
        let took = network.now;
        network.run_until(Network::is_quiet);
        *run = network.ends[PHONE].courier.experience().clean_run;
        (network.data_bytes(|_| true), took)
    };
    seeds.map(each).collect()
}

#[test]
fn a_phone_whose_earlier_wakes_lost_nothing_gets_no_copies_until_it_sees_a_loss() {
    let mut run = CleanRun::default();
    let clean = wakes(&mut run, FAIR, 0..20);
    assert_eq!((clean[0].0, clean[19].0), (2 * 1800 + 3 * 800, 1800 + 800));
    // A lossy link seems clean now and then, and a loss then costs a round trip.
    let lossy = wakes(&mut run, Weather { loss: 0.035, ..FAIR }, 0..2000);
    let late = lossy.iter().filter(|(_, took)| *took > ms(1200)).count();
    assert!(late < 20, "{late}");
}

#[test]
fn nothing_is_sent_again_while_the_pieces_of_a_long_hello_may_hold_its_answer_up() {
    let hello = |tail| Hello {
        stamp: 0,
        round_trip_ms: 0,
        mark: 0,
        is_clean: true,
        kbit_s: 0,
        message: &[0; 96],
        tail,
    };
    let mut courier = Courier::answering(300, true);
    courier.push(vec![0; 200][..].into());
    courier.on_hello(ms(0), address(2), &hello(Tail::PaddingAndPieces(700)));
    assert!(courier.next_packet(ms(0), true).is_some());
    assert!(courier.next_due() > Some(ms(5000)));
    courier.on_hello(ms(30), address(2), &hello(Tail::Padding(0)));
    assert!(courier.next_due() < Some(ms(500)));
}

#[test]
fn a_ping_and_its_answer_cost_two_packets() {
    let mut network = greeted(FAIR);
    network.say(PHONE, 5);
    network.say(SERVER, 5);
    network.run_until(Network::is_quiet);
    assert_eq!(network.sent.len(), 2);
}

#[test]
fn every_ping_is_answered_whichever_packets_are_lost() {
    for seed in 0..40 {
        let mut network = Network::new(Weather { has_tcp: seed % 2 == 0, ..FAIR }, seed);
        network.say(SERVER, 100);
        network.weather = Weather { loss: 0.3, doubled: 0.2, jitter: ms(400), ..network.weather };
        for turn in 0..30 {
            network.say(PHONE, [5, 5, 3000][turn % 3]);
            network.run_for(ms([0, 20, 100, 0][turn % 4]));
            network.say(SERVER, 5);
        }
        network.close(SERVER);
        network.run_until(|it| it.ends[PHONE].courier.peer_has_closed());
    }
}

#[test]
fn a_slow_link_carries_only_small_flights_twice_and_only_while_it_is_idle() {
    for (round_trip_ms, per_byte_ms) in [(1000, 0), (3000, 0), (1000, 1), (2000, 1), (3000, 1)] {
        let weather = Weather { round_trip: ms(round_trip_ms), per_byte: ms(per_byte_ms), ..FAIR };
        let mut network = wake(weather, 0);
        let bare = 3 * (weather.round_trip + SERVICE) + weather.per_byte * (2600 + 1500);
        assert!(network.now <= bare, "{:?} at {round_trip_ms}, {per_byte_ms}", network.now);
        for (end, bytes) in [(SERVER, 6000), (PHONE, 9000), (SERVER, 40_000)] {
            network.say(end, bytes);
        }
        network.run_until(Network::is_quiet);
        let copies = network.data_bytes(|it| it.packet.kind == Kind::Copy);
        assert_eq!(network.data_bytes(|_| true) - copies, 57_600, "{round_trip_ms}, {per_byte_ms}");
        assert!(copies <= 2600, "{copies} at {round_trip_ms}, {per_byte_ms}");
    }
}

#[test]
fn a_slow_link_with_a_backlog_gets_no_copies() {
    let mut network = greeted(Weather { round_trip: ms(3000), per_byte: ms(1), ..FAIR });
    network.say(SERVER, 5000);
    network.sent.clear();
    for (end, bytes) in [(PHONE, 1300), (SERVER, 800), (PHONE, 200)] {
        network.say(end, bytes);
    }
    assert_eq!(network.data_bytes(|_| true), 2300);
}

#[test]
fn on_the_slowest_link_a_lost_packet_seldom_costs_a_round_trip() {
    let weather = Weather { round_trip: ms(3000), per_byte: ms(1), ..FAIR };
    let mut times: Vec<_> =
        (0..200).map(|seed| wake(Weather { loss: 0.1, ..weather }, seed).now).collect();
    times.sort();
    assert!(times[160] < wake(weather, 0).now + weather.round_trip, "{:?}", times[160]);
}

#[test]
fn a_link_that_turns_out_narrow_gets_no_more_copies() {
    let mut network = Network::new(Weather { per_byte: ms(1), ..FAIR }, 0);
    network.say(SERVER, 900);
    network.run_until(Network::is_quiet);
    network.sent.clear();
    for _ in 0..30 {
        network.say(PHONE, 10);
        network.say(SERVER, 10);
    }
    assert_eq!(network.data_bytes(|_| true), 600);
}

#[test]
fn an_address_that_never_answers_gets_at_most_three_times_its_bytes() {
    let mut network = Network::new(Weather { loss: 1.0, ..FAIR }, 0);
    network.write(SERVER, 40_000);
    let first_bytes = network.data_bytes(|_| true);
    assert!(first_bytes >= first_answer_bytes(0, Outlook::default()), "{first_bytes}");
    network.run_for(ms(60_000));
    assert!(network.sent.iter().map(|it| it.bytes).sum::<usize>() <= 3 * 800);
}

#[test]
fn a_dialler_cannot_turn_the_stream_on_an_address_that_it_does_not_hear() {
    let mut network = greeted(FAIR);
    network.write(PHONE, 5);
    let mut forged = network.sent[0].clone();
    (forged.way, forged.number, forged.packet.proof) =
        (Way::Datagram(address(9)), 1000, Some([0; 8]));
    (forged.bytes, network.weather.loss) = (forged.bytes + 10, 1.0);
    network.arrive(&forged);
    forged.number += 1;
    network.arrive(&forged);
    network.write(SERVER, 10_000);
    network.run_for(ms(100));
    assert!(network.data_bytes(|it| it.to == PHONE) < 400);
}

#[test]
fn the_rest_of_a_long_greeting_takes_one_more_round_trip() {
    let mut network = Network::new(FAIR, 0);
    network.say(SERVER, WINDOW_BYTES);
    assert_eq!(network.now, 2 * FAIR.round_trip);
}

#[test]
fn a_greeting_that_waits_for_a_proof_gets_it_though_the_first_ones_are_lost() {
    let mut network = Network::new(FAIR, 0);
    network.write(SERVER, WINDOW_BYTES);
    network.weather.loss = 1.0;
    network.run_for(ms(3000));
    network.weather.loss = 0.0;
    network.run_until(|it| it.has_all(PHONE));
}

#[test]
fn a_replayed_hello_or_packet_takes_nothing_from_the_phone() {
    let mut network = greeted(FAIR);
    network.say(PHONE, 5);
    let mut replay = network.sent[0].clone();
    replay.way = Way::Datagram(address(9));
    network.hello_from(address(9), 800);
    network.arrive(&replay);
    let asked = network.now;
    network.say(SERVER, 3000);
    assert_eq!(network.now, asked + FAIR.round_trip / 2);
    assert_eq!(network.ends[SERVER].read.len(), 5);
}

#[test]
fn a_phone_that_changes_its_address_is_answered_there() {
    let mut network = greeted(FAIR);
    network.phone_address = address(3);
    network.say(PHONE, 400);
    let asked = network.now;
    network.say(SERVER, 900);
    assert_eq!(network.now, asked + FAIR.round_trip / 2);
    network.say(SERVER, 10_000);
}

#[test]
fn where_large_packets_vanish_each_end_finds_that_out_once() {
    let network = wake(Weather { max_bytes: 548, has_tcp: false, ..FAIR }, 0);
    assert!(network.now < 3 * (FAIR.round_trip + SERVICE) + ms(900), "{:?}", network.now);
}

#[test]
fn a_middling_packet_that_arrives_does_not_vouch_for_a_full_one() {
    let mut network = greeted(Weather { max_bytes: 972, ..FAIR });
    for bytes in [800, 1500, 1500] {
        network.say(PHONE, bytes);
        network.say(SERVER, 200);
    }
    assert!(network.sent.iter().all(|it| it.way != Way::Pipe));
    assert!(network.sent.iter().filter(|it| it.bytes > 972).count() <= 2);
}

#[test]
fn what_is_vouched_for_goes_once_and_to_one_address() {
    let mut network = Network::new(Weather { loss: 1.0, ..FAIR }, 0);
    let server = &mut network.ends[SERVER].courier;
    server.vouch(5000);
    server.push(BytesMut::zeroed(40_000));
    for (port, credit) in [(8, 5000 + 3 * 107), (9, 3 * 107)] {
        let hello = Hello {
            stamp: 0,
            round_trip_ms: 0,
            mark: 0,
            is_clean: false,
            kbit_s: 0,
            message: &[0; 96],
            tail: Tail::Padding(0),
        };
        server.on_hello(network.now, address(port), &hello);
        let packets = std::iter::from_fn(|| server.next_packet(network.now, false));
        let bytes: usize = packets.map(|(_, it)| it.data.len()).sum();
        assert!((credit * 6 / 10..credit).contains(&bytes), "{bytes}");
    }
}

#[test]
fn a_backlog_that_is_vouched_for_goes_in_the_first_round_trip_at_the_rate_that_the_hello_tells() {
    let sent_bytes = |vouched_bytes, kbit_s| {
        let mut server = Courier::answering(300, false);
        server.vouch(vouched_bytes);
        server.push(BytesMut::zeroed(200_000));
        let (message, tail) = (&[0; 96], Tail::Padding(700));
        let hello =
            Hello { stamp: 0, round_trip_ms: 0, mark: 0, is_clean: false, kbit_s, message, tail };
        server.on_hello(ms(0), address(2), &hello);
        let mut reach = 0;
        for now in (0..150).map(ms) {
            while let Some((_, packet)) = server.next_packet(now, false) {
                reach = reach.max(packet.offset as usize + packet.data.len());
            }
        }
        reach
    };
    assert_eq!(sent_bytes(240_000, 16_000), 200_000);
    assert!((WINDOW_BYTES..40_000).contains(&sent_bytes(240_000, 1000)));
    assert!(sent_bytes(WINDOW_BYTES, 16_000) < WINDOW_BYTES + 1200);
}

#[test]
fn a_long_greeting_is_not_sent_twice_over_a_link_that_turns_out_narrow() {
    let mut network = Network::new(Weather { per_byte: ms(1), round_trip: ms(200), ..FAIR }, 0);
    network.run_for(ms(50));
    network.vouched_hello_from(address(3), WINDOW_BYTES);
    network.say(SERVER, 7000);
    assert!(network.data_bytes(|_| true) < 9000, "{}", network.data_bytes(|_| true));
}

/// A till's 500 letters, and its two answers.
fn backlog(weather: Weather, seed: u64) -> Network {
    let mut network = Network::new(weather, seed);
    for (up, down) in [(0, 70_000), (3000, 4000), (40_000, 8000)] {
        network.say(PHONE, up);
        network.run_for(SERVICE);
        network.say(SERVER, down);
    }
    network
}

#[test]
fn a_backlog_on_a_wide_link_needs_no_slow_start_even_with_loss() {
    let network = backlog(FAIR, 0);
    assert!(network.now < 5 * FAIR.round_trip + SERVICE, "{:?}", network.now);
    assert_eq!(network.data_bytes(|it| it.way == Way::Pipe), 0);
    let mut times: Vec<_> =
        (0..40).map(|seed| backlog(Weather { loss: 0.035, ..FAIR }, seed).now).collect();
    times.sort();
    assert!(times[36] < network.now + ms(700), "{times:?}");
}

fn link_of(kbit_s: u32, round_trip_ms: u64) -> Weather {
    Weather { per_byte: ms(8) / kbit_s, round_trip: ms(round_trip_ms), queue_bytes: 64_000, ..FAIR }
}

#[test]
fn bulk_fills_a_link_of_any_rate_by_datagram_though_packets_are_lost() {
    for (kbit_s, round_trip_ms) in [(8, 1000), (64, 3000), (256, 300), (1000, 300), (4000, 100)] {
        for end in [PHONE, SERVER] {
            let link = link_of(kbit_s, round_trip_ms);
            let mut network = greeted(link);
            network.weather.loss = 0.035;
            let (began, bytes) = (network.now, kbit_s * round_trip_ms as u32 * 5);
            network.say(end, bytes as usize);
            let (took, bare) = (network.now - began, link.per_byte * bytes);
            assert!(took < bare * 7 / 5, "{took:?} for {bare:?} at {kbit_s}");
            assert_eq!(network.data_bytes(|it| it.way == Way::Pipe), 0);
        }
    }
}

#[test]
fn a_backlog_on_a_narrow_link_is_sent_once() {
    let network = backlog(link_of(256, 300), 0);
    assert!(network.data_bytes(|_| true) < 125_000 + 10_000, "{}", network.data_bytes(|_| true));
}

#[test]
fn a_link_that_narrows_is_not_flooded_for_long_and_is_filled_again_once_it_widens() {
    for queue_bytes in [64_000, 3000] {
        let mut network = backlog(Weather { has_tcp: false, ..FAIR }, 0);
        network.weather = Weather { queue_bytes, has_tcp: false, ..link_of(500, 300) };
        network.say(SERVER, 200_000);
        network.sent.clear();
        network.say(SERVER, 200_000);
        let bytes = network.data_bytes(|_| true);
        assert!(bytes < 300_000, "{bytes} with a queue of {queue_bytes}");
        network.weather = FAIR;
        network.run_for(ms(10_000));
        let began = network.now;
        network.say(SERVER, 1_000_000);
        assert!(network.now - began < 20 * FAIR.round_trip, "{:?}", network.now - began);
    }
}

#[test]
fn heavy_loss_slows_a_link_that_trains_show_as_wide() {
    let mut network = backlog(Weather { has_tcp: false, ..FAIR }, 0);
    network.weather.loss = 0.5;
    network.write(SERVER, 2_000_000);
    network.run_for(ms(8000));
    network.sent.clear();
    network.run_for(ms(1000));
    assert!(network.data_bytes(|_| true) < 100_000, "{}", network.data_bytes(|_| true));
}

#[test]
fn datagrams_leave_at_the_links_pace() {
    let mut network = backlog(link_of(4000, 300), 0);
    network.run_until(Network::is_quiet);
    network.sent.clear();
    network.write(SERVER, 100_000);
    network.run_for(ms(50));
    assert!((30_000..42_000).contains(&network.data_bytes(|_| true)));
}

#[test]
fn when_datagrams_stop_passing_a_pipe_stands_in_for_a_while() {
    let mut network = greeted(FAIR);
    network.weather.loss = 1.0;
    network.say(PHONE, 400);
    network.say(SERVER, 400);
    let began = network.now;
    network.say(PHONE, 400);
    network.say(SERVER, 400);
    assert_eq!(network.now, began + FAIR.round_trip);
    network.weather.loss = 0.0;
    network.run_for(ms(3000));
    network.sent.clear();
    network.say(PHONE, 400);
    assert_eq!(network.data_bytes(|it| it.way == Way::Pipe), 0);
}

#[test]
fn a_phone_that_trusts_datagrams_opens_a_pipe_only_after_a_long_silence_and_then_trusts_no_more() {
    let mut network = greeted(Weather { trusts_datagrams: true, ..FAIR });
    assert!(network.ends[PHONE].courier.experience().clean_run.has_begun());
    network.weather.loss = 1.0;
    network.write(PHONE, 400);
    network.run_for(ms(5000));
    assert_eq!(network.data_bytes(|it| it.way == Way::Pipe), 0);
    network.run_for(ms(5000));
    assert!(network.has_all(SERVER));
    network.say(SERVER, 400);
    assert!(!network.ends[PHONE].courier.experience().clean_run.has_begun());
}

#[test]
fn a_peer_that_has_vanished_is_sent_ever_less() {
    let mut network = greeted(Weather { has_tcp: false, ..FAIR });
    network.weather.loss = 1.0;
    network.write(SERVER, 200);
    network.run_for(ms(90_000));
    assert!(network.sent.len() < 20, "{}", network.sent.len());
}

#[test]
fn a_packet_that_breaks_the_rules_is_an_error_and_a_datagram_never_counts_as_a_pipes() {
    let take = |way, packet| {
        let mut courier = greeted(FAIR).ends.into_iter().nth(SERVER).unwrap().courier;
        courier.on_packet(ms(5000), way, 100, &packet, &mut BytesMut::new())
    };
    let (way, one) = (Way::Datagram(address(2)), Packet { data: vec![1], ..Packet::default() });
    assert_eq!(take(way, Packet { offset: MAX_WINDOW_BYTES as u64 - 1, ..one.clone() }), Ok(true));
    for packet in [
        Packet { offset: MAX_WINDOW_BYTES as u64, ..one.clone() },
        Packet { offset: u64::MAX, ..one.clone() },
        Packet { received: 101, ..one.clone() },
    ] {
        assert_eq!(take(way, packet), Err(CloseCause::Corrupt));
    }
    assert_eq!(take(Way::Pipe, one.clone()), Ok(false));
    assert_eq!(take(way, Packet { kind: Kind::Piped, ..one }), Ok(false));
}
