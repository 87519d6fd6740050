//! How much a phone sends in a whole dial to three replicas that do not serve it.

use std::cell::Cell;

use futures_util::future::join_all;
use tallyfern_net::Limits;
use tallyfern_net::datagram::Outlook;
use tokio::net::{TcpListener, UdpSocket};

use crate::middlebox::free_address;
use crate::rig::*;

/// The hellos and the TCP connections. Followers close each connection, and the others keep it waiting.
async fn cost(is_sparing: bool, followers: usize) -> (usize, usize) {
    let (mut phone, addresses) = (Node::client(), [(); 3].map(|()| free_address()));
    let (hellos, connections, mut replicas) = (&Cell::new(0), &Cell::new(0), Vec::new());
    for (place, address) in addresses.iter().rev().enumerate() {
        let udp = UdpSocket::bind(address).await.unwrap();
        let (tcp, mut kept) = (TcpListener::bind(address).await.unwrap(), Vec::new());
        replicas.push(async move {
            let mut buffer = [0; 1500];
            loop {
                tokio::select! {
                    _ = udp.recv(&mut buffer) => hellos.update(|it| it + 1),
                    socket = tcp.accept() => {
                        connections.update(|it| it + 1);
                        kept.extend((place >= followers).then_some(socket));
                    }
                }
            }
        });
    }
    let dial = dial_to(&addresses.each_ref().map(String::as_str), Limits::phones());
    let outbound = phone.board.dial_by_datagram(dial, Outlook { is_sparing, ..Outlook::default() });
    tokio::select! {
        _ = phone.closed(outbound) => (hellos.get(), connections.get()),
        _ = join_all(replicas) => unreachable!(),
    }
}

#[tokio::test]
async fn an_unanswered_dial_tries_each_replica_both_ways_and_sends_little() {
    let cases = [
        (false, 0, (22, 3)),
        (false, 2, (22, 9)),
        (true, 0, (12, 3)),
        (true, 2, (12, 5)),
        (true, 3, (12, 3)),
    ];
    let checks = cases.map(async |(is_sparing, followers, (most_hellos, most_connections))| {
        let (hellos, connections) = cost(is_sparing, followers).await;
        assert!(
            (6..=most_hellos).contains(&hellos) && (3..=most_connections).contains(&connections),
            "{is_sparing}, {followers}: {hellos} hellos and {connections} connections"
        );
    });
    join_all(checks).await;
}
