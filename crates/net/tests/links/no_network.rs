//! A phone whose radio is off, in a namespace whose only interface is down.

use std::process::Command;
use std::time::Duration;

use tallyfern_net::datagram::Outlook;
use tallyfern_net::{CloseCause, Limits};

use crate::rig::*;

const INSIDE_VARIABLE: &str = "HAS_A_NETWORK_OF_ITS_OWN";

#[test]
fn a_radio_that_is_off_is_named_and_one_that_comes_up_late_is_waited_for() {
    let mut inside = Command::new("unshare");
    inside.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap());
    inside.args(["--exact", "no_network::in_the_namespace", "--ignored"]).env(INSIDE_VARIABLE, "");
    let said = String::from_utf8(inside.output().unwrap().stdout).unwrap();
    assert!(said.contains("1 passed"), "{said}");
}

#[tokio::test]
#[ignore = "the test above runs it"]
async fn in_the_namespace() {
    let Some(_) = std::env::var_os(INSIDE_VARIABLE) else { return };
    let (mut phone, limits) = (Node::client(), Limits::phones());
    let mut server = Node::relay("0.0.0.0:7000", limits).await;
    let dial = dial_to(&["127.0.0.1:7000"], limits);
    let outbound = phone.board.dial_by_datagram(dial.clone(), Outlook::default());
    assert_eq!(phone.closed(outbound).await, CloseCause::NoNetwork);

    let outbound = phone.board.dial_by_datagram(dial, Outlook::default());
    stay_quiet(std::slice::from_mut(&mut phone), Duration::from_millis(300)).await;
    assert!(Command::new("ip").args(["link", "set", "lo", "up"]).status().unwrap().success());
    server.answer(b"at last").await;
    assert_eq!(phone.frame(outbound).await, b"at last");
}
