//! Real sockets on links of packets. It has no harness, whose threads would keep it out of a
//! network of its own.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use tallyfern_lab::fleet::packets::{Device, Ending, enter_own_network};
use tallyfern_lab::script::Link;
use tallyfern_net::own_loopback;

/// Only turns a hang into a failure.
const PATIENCE: Option<Duration> = Some(Duration::from_secs(120));

fn main() {
    enter_own_network().unwrap();
    let server = TcpListener::bind((own_loopback(), 0)).unwrap();
    let device = Device::start(3, &server.local_addr().unwrap().to_string(), 0).unwrap();
    tcp_repairs_losses_and_the_server_hears_of_the_end(&device, &server);
    datagrams_cross_both_ways_unless_they_are_too_large(&device, &server);
}

fn tcp_repairs_losses_and_the_server_hears_of_the_end(device: &Device, server: &TcpListener) {
    let pipe = device.open(0, Link { rtt_ms: 2, loss_percent: 5.0, udp: false, ..Link::default() });
    let port = server.local_addr().unwrap().port();
    let mut phone = TcpStream::connect((pipe.servers(), port)).unwrap();
    let sent = Vec::from_iter((0..100_000u32).flat_map(u32::to_le_bytes));
    let mut received = vec![0; sent.len()];
    let mut accepted = thread::scope(|scope| {
        scope.spawn(|| phone.write_all(&sent).unwrap());
        let (mut accepted, _) = server.accept().unwrap();
        accepted.set_read_timeout(PATIENCE).unwrap();
        accepted.read_exact(&mut received).unwrap();
        accepted
    });
    let (counts, _) = device.tally();
    assert!(received == sent && counts.lost > 0 && counts.ip_bytes > 400_000, "{counts:?}");

    device.change(pipe, Link { loss_percent: 100.0, ..Link::default() });
    phone.write_all(b"never arrives").unwrap();
    device.end(pipe, Ending::Reset);
    drop(phone);
    assert_eq!(accepted.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

fn datagrams_cross_both_ways_unless_they_are_too_large(device: &Device, server: &TcpListener) {
    let pipe = device.open(1, Link { mtu: 1280, ..Link::default() });
    let server = UdpSocket::bind(server.local_addr().unwrap()).unwrap();
    let (phone, mut buffer) = (UdpSocket::bind("0.0.0.0:0").unwrap(), [0; 1500]);
    [&server, &phone].iter().for_each(|socket| socket.set_read_timeout(PATIENCE).unwrap());
    phone.connect((pipe.servers(), server.local_addr().unwrap().port())).unwrap();
    [1253, 1252].iter().for_each(|&size| _ = phone.send(&buffer[..size]).unwrap());
    let (size, sender) = server.recv_from(&mut buffer).unwrap();
    server.send_to(b"answer", sender).unwrap();
    assert_eq!((size, phone.recv(&mut buffer).unwrap()), (1252, 6));
}
