//! A port learns from its callers that their links are clean, and a new phone learns it from the port.

use tallyfern_net::datagram::{Datagram, Notice, Outlook};
use tallyfern_net::{Event, Limits};
use tokio::net::UdpSocket;

use crate::middlebox::free_address;
use crate::rig::*;

/// It answers each hello and frame.
async fn echo(mut relay: Node) {
    while let Some(event) = relay.events.recv().await {
        if let Event::Accepted { connection, .. } | Event::Frame { connection, .. } = event {
            relay.board.send(connection, vec![0; 20]);
        }
    }
}

async fn visit(addresses: &[&str], exchanges: usize) -> Node {
    let (mut phone, dial) = (Node::client(), dial_to(addresses, Limits::phones()));
    let outlook = Outlook { trusts_datagrams: true, ..Outlook::default() };
    let connection = phone.board.dial_by_datagram(dial, outlook);
    phone.frame(connection).await;
    for _ in 0..exchanges {
        phone.board.send(connection, vec![0; 20]);
        phone.frame(connection).await;
    }
    phone
}

/// How a new phone first leaves its token with a follower.
async fn first_token(leader: &str) -> Notice {
    let (address, mut bytes) = (free_address(), [0; 2000]);
    let follower = UdpSocket::bind(&address).await.unwrap();
    let _phone = visit(&[leader, &address], 1).await;
    loop {
        let length = follower.recv(&mut bytes).await.unwrap();
        if let Some(Datagram::Notice(notice, _)) = Datagram::read(&bytes[..length]) {
            return notice;
        }
    }
}

#[tokio::test]
async fn a_new_phone_asks_for_no_receipt_once_other_callers_have_lost_nothing() {
    let relay = Node::relay(&free_address(), Limits::phones()).await;
    let (leader, mut others) = (relay.address.clone(), Vec::new());
    tokio::spawn(echo(relay));
    assert_eq!(eventually(first_token(&leader)).await, Notice::Enlist);
    // A busy machine can make a packet seem lost.
    eventually(async {
        while others.is_empty() || first_token(&leader).await != Notice::Renew {
            for _ in 0..20 {
                others.push(visit(&[&leader], 60).await);
            }
        }
    })
    .await;
}
