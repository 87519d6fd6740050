//! Phones come in crowds, so each takes as few links as it can.

use std::io::ErrorKind;
use std::net::TcpListener;

use tallyfern_chain::ChainClient;

use crate::server::{Chain, config};

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_whose_first_replica_is_silent_dials_only_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let [first, third] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [silent, spared] = [&first, &third].map(|it| it.local_addr().unwrap());
    let phone = ChainClient::on_phone(format!("{silent},{},{spared}", chain.server.address()));
    phone.look(Vec::new(), &[], &[]).await.unwrap();
    third.set_nonblocking(true).unwrap();
    assert_eq!(third.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}
