//! A port whose owner has said that the network is short of packets.

use std::time::Duration;

use tallyfern_net::datagram::{Datagram, Notice, Outlook};
use tallyfern_net::{Event, Limits};

use crate::middlebox::*;
use crate::rig::*;

#[tokio::test]
async fn a_caller_gets_in_with_a_receipt_and_leaves_tcp_alone() {
    let limits = Limits { handshake_timeout: Duration::from_secs(4), ..Limits::phones() };
    for is_crowded in [false, true] {
        let (mut relay, mut phone) = (Node::relay(&free_address(), limits).await, Node::client());
        relay.board.set_crowded(is_crowded);
        let path = Middlebox::start(&relay.address, Tcp::Hangs, |_, _| true).await;
        let outlook = Outlook { is_sparing: true, ..Outlook::default() };
        let connection = phone.board.dial_by_datagram(dial_to(&[&path.address], limits), outlook);
        assert!(matches!(relay.next().await, Event::Accepted { .. }));
        phone.closed(connection).await;
        let Seen { from_server, tcp_connections, .. } = path.seen();
        let is_receipt =
            |it: &Vec<u8>| matches!(Datagram::read(it), Some(Datagram::Notice(Notice::Receipt, _)));
        assert_eq!(
            (from_server.iter().any(is_receipt), tcp_connections == 0),
            (is_crowded, is_crowded)
        );
    }
}
