use std::iter::from_fn;

use etherparse::{NetHeaders, PacketBuilder, PacketHeaders, TransportHeader};

use super::*;

const SERVERS: Ipv4Addr = Ipv4Addr::new(127, 100, 100, 100);
const PHONES: Ipv4Addr = Ipv4Addr::new(240, 16, 0, 1);
const HOUR: Duration = Duration::from_secs(3600);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// One phone's link, with the time at which it opened.
fn opened(link: Link, seed: u64) -> (Medium, PipeId, Instant) {
    let (mut medium, now) =
        (Medium::new(Subnet::of_shard(1).unwrap(), SERVERS, seed), Instant::now());
    let id = medium.open(7, link, now);
    (medium, id, now)
}

fn udp(from: Ipv4Addr, to: Ipv4Addr, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let builder = PacketBuilder::ipv4(from.octets(), to.octets(), 64).udp(1, 2);
    builder.write(&mut bytes, payload).unwrap();
    bytes
}

fn tcp(from: Ipv4Addr, to: Ipv4Addr, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    let builder = PacketBuilder::ipv4(from.octets(), to.octets(), 64).tcp(1, 2, 30, 1).ack(40);
    builder.write(&mut bytes, payload).unwrap();
    bytes
}

fn landed(medium: &mut Medium, now: Instant) -> Vec<Vec<u8>> {
    from_fn(|| medium.land(now)).collect()
}

/// Whether each of 40,000 packets is lost, with one sent every 10 ms.
fn losses(link: Link, seed: u64, way: Way) -> Vec<bool> {
    let (mut medium, id, now) = opened(link, seed);
    let packet = tcp(PHONES, if way == Way::Up { id.servers() } else { id.phone() }, b"");
    let is_lost = |step: u64| {
        medium.launch(&packet, now + ms(10 * step));
        let is_lost = landed(&mut medium, now + HOUR).is_empty();
        assert_eq!(medium.tally().0.lost, u64::from(is_lost));
        is_lost
    };
    (0..40_000).map(is_lost).collect()
}

fn percent(losses: &[bool]) -> f64 {
    losses.iter().filter(|&&lost| lost).count() as f64 * 100.0 / losses.len() as f64
}

#[test]
fn each_way_takes_half_a_round_trip_and_each_end_sees_the_pipe_as_its_peer() {
    let (mut medium, id, now) = opened(Link { rtt_ms: 300, ..Link::default() }, 0);
    medium.launch(&udp(PHONES, id.servers(), b"up"), now);
    medium.launch(&tcp(SERVERS, id.phone(), b"down"), now);
    assert_eq!((medium.next_due(), medium.land(now + ms(149))), (Some(now + ms(150)), None));
    let arrived = [udp(id.phone(), SERVERS, b"up"), tcp(id.servers(), PHONES, b"down")];
    assert_eq!(landed(&mut medium, now + ms(150)), arrived);
    let counts = PacketCounts { wakes: 1, packets: 2, ip_bytes: 30 + 44, ..Default::default() };
    assert_eq!(medium.tally().0, counts);
}

#[test]
fn losses_have_their_share_in_each_way_and_come_from_the_seed() {
    let link = Link { loss_percent: 7.0, ..Link::default() };
    let (up, down) = (losses(link, 1, Way::Up), losses(link, 1, Way::Down));
    assert!([&up, &down].iter().all(|way| (6.5..7.5).contains(&percent(way))));
    assert!(up == losses(link, 1, Way::Up) && up != losses(link, 2, Way::Up) && up != down);
    let after_a_loss = Vec::from_iter(up.windows(2).filter(|two| two[0]).map(|two| two[1]));
    assert!(percent(&after_a_loss) < 10.0);
}

#[test]
fn a_fade_loses_every_packet_for_its_whole_length() {
    let lost = losses(Link { loss_percent: 7.0, fade_ms: 200, ..Link::default() }, 1, Way::Up);
    assert!((5.5..8.5).contains(&percent(&lost)), "{}", percent(&lost));
    let spans = Vec::from_iter(lost.chunk_by(|a, b| a == b));
    assert!(spans[1..spans.len() - 1].iter().all(|span| span.len() % 20 == 0));
}

#[test]
fn blocked_udp_and_large_packets_vanish_until_the_link_changes() {
    let (mut medium, id, now) = opened(Link { udp: false, mtu: 1000, ..Link::default() }, 0);
    let arrivals = |medium: &mut Medium| {
        for to in [id.servers(), id.phone()] {
            for packet in [udp(PHONES, to, b""), tcp(PHONES, to, &[0; 961])] {
                medium.launch(&packet, now);
            }
            medium.launch(&tcp(PHONES, to, &[0; 960]), now);
        }
        (landed(medium, now).len(), medium.tally().0.refused)
    };
    assert_eq!(arrivals(&mut medium), (2, 4));
    medium.change(id, Link::default());
    assert_eq!(arrivals(&mut medium), (6, 0));
}

#[test]
fn a_slow_link_paces_whole_packets_and_has_a_bounded_queue() {
    let (mut medium, id, now) = opened(Link { kbit_s: Some(8), ..Link::default() }, 0);
    (0..100).for_each(|_| drop(medium.launch(&tcp(PHONES, id.servers(), &[0; 960]), now)));
    assert_eq!(landed(&mut medium, now + ms(2999)).len(), 2);
    assert_eq!((landed(&mut medium, now + HOUR).len(), medium.tally().0.refused), (64, 34));
}

/// Its destination, its ports and its sequence number.
fn reset(bytes: &[u8]) -> (Ipv4Addr, [u16; 2], u32) {
    let PacketHeaders { net, transport, .. } = PacketHeaders::from_ip_slice(bytes).unwrap();
    let (Some(NetHeaders::Ipv4(ip, _)), Some(TransportHeader::Tcp(tcp))) = (net, transport) else {
        panic!("it is not TCP");
    };
    assert!(tcp.rst && usize::from(ip.total_len) == bytes.len());
    (ip.destination.into(), [tcp.source_port, tcp.destination_port], tcp.sequence_number)
}

#[test]
fn the_end_of_coverage_loses_what_is_on_its_way_and_only_a_silent_one_tells_nobody() {
    let after = |ending| {
        let (mut medium, id, now) = opened(Link { rtt_ms: 300, ..Link::default() }, 0);
        let (up, down) = (tcp(PHONES, id.servers(), b"up"), tcp(SERVERS, id.phone(), b"down"));
        medium.launch(&up, now);
        medium.end(id, ending, now);
        let answers = [&up, &down].map(|packet| medium.launch(packet, now)).concat();
        let arrived = landed(&mut medium, now + HOUR).len();
        assert_ne!(medium.open(7, Link::default(), now + LINGER), id);
        assert_eq!(medium.pipes.len(), 1);
        (arrived, Vec::from_iter(answers.iter().map(|bytes| reset(bytes))))
    };
    assert_eq!(after(Ending::Silent), (0, vec![]));
    assert_eq!(after(Ending::Flush), (3, vec![]));
    let resets = vec![(SERVERS, [1, 2], 30), (PHONES, [2, 1], 40), (SERVERS, [2, 1], 40)];
    assert_eq!(after(Ending::Reset), (0, resets));
}

#[test]
fn addresses_come_round_again_but_never_to_a_pipe_that_is_in_use() {
    let (mut medium, first, now) = opened(Link::default(), 0);
    medium.last_pipe = MAX_PIPES - 2;
    let next = [8, 9, 10].map(|phone| medium.open(phone, Link::default(), now));
    assert_eq!(next[0].phone(), Ipv4Addr::new(240, 31, 255, 253));
    assert_eq!(next[1].servers(), Ipv4Addr::new(240, 16, 0, 2));
    assert_eq!(next[2].0, first.0 + 2);
}
