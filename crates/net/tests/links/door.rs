//! A port that has been told of a jammed network.

use std::time::Duration;

use tallyfern_net::datagram::{Network, Outlook, Urgency};
use tallyfern_net::{Dial, Event, Limits};
use tokio::time::Instant;

use crate::middlebox::free_address;
use crate::rig::*;

#[tokio::test]
async fn a_crowd_is_let_in_slowly_and_a_caller_with_a_deadline_passes_it() {
    let (mut relay, phones) =
        (Node::relay(&free_address(), Limits::phones()).await, Node::client());
    let began = Instant::now();
    let rate = relay.board.report_network(Network::Jammed).unwrap();
    for urgency in [[Urgency::Idle; 40], [Urgency::Usual; 40], [Urgency::Deadline; 40]].concat() {
        let hello = vec![u8::from(urgency == Urgency::Deadline)];
        let dial = Dial { hello, ..dial_to(&[&relay.address], Limits::phones()) };
        phones.board.dial_by_datagram(dial, Outlook { urgency, ..Outlook::default() });
    }
    let mut let_in = [0, 0];
    while let_in[0] == 0 || let_in[1] < 40 {
        if let Event::Accepted { hello, .. } = relay.next().await {
            let_in[usize::from(hello[0])] += 1;
        }
    }
    assert!(f64::from(let_in[0]) <= f64::from(rate) * (began.elapsed().as_secs_f64() + 1.0));
}

#[tokio::test]
async fn a_followers_limit_grows_with_the_crowd_that_calls_its_group() {
    let (follower, phones) = (Node::relay(&free_address(), Limits::phones()).await, Node::client());
    follower.board.set_accepting(false);
    follower.board.report_network(Network::Jammed);
    let first = follower.board.report_network(Network::Clear).unwrap();
    eventually(async {
        while follower.board.report_network(Network::Clear).expect("the limit lasts") == first {
            let dial = dial_to(&[&follower.address], Limits::phones());
            phones.board.dial_by_datagram(dial, Outlook::default());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    follower.board.lift_limit();
    assert_eq!(follower.board.report_network(Network::Clear), None);
}
