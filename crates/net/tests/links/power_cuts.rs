//! A relay that takes a dial's hellos, and loses its power before it answers.

use std::time::Duration;

use futures_util::future::join_all;
use tallyfern_net::Limits;
use tallyfern_net::datagram::{Outlook, Urgency};
use tokio::net::UdpSocket;
use tokio::time::sleep;

use crate::middlebox::{Middlebox, Tcp, free_address};
use crate::rig::*;

/// The first hello's copies have all left by then.
const OUTAGE: Duration = Duration::from_secs(2);

#[tokio::test]
async fn a_relay_that_has_lost_a_hello_with_its_power_answers_the_same_dial() {
    let dial = async |outlook: Outlook| {
        let (mut phone, address) = (Node::client(), free_address());
        let first_life = UdpSocket::bind(&address).await.unwrap();
        // Nobody is told of the connection's end either.
        let middlebox = Middlebox::start(&address, Tcp::Hangs, |_, _| true).await;
        let dial = dial_to(&[&middlebox.address], Limits::phones());
        let outbound = phone.board.dial_by_datagram(dial, outlook);
        eventually(first_life.recv(&mut [0; 1500])).await.unwrap();
        sleep(OUTAGE).await;
        drop(first_life);
        let mut relay = Node::relay(&address, Limits::phones()).await;
        relay.answer(b"welcome").await;
        assert_eq!(phone.frame(outbound).await, b"welcome", "{outlook:?}");
    };
    let outlooks = [100, 3000].into_iter().flat_map(|ms| {
        let eager = Outlook { round_trip: Duration::from_millis(ms), ..Outlook::default() };
        let sparing = Outlook { is_sparing: true, ..eager };
        [eager, sparing, Outlook { urgency: Urgency::Idle, ..sparing }]
    });
    join_all(outlooks.map(dial)).await;
}
