//! A leader whose public port callers cannot use, though its Raft links work.

use tallyfern_chain::ChainClient;
use tallyfern_net::knock;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::replicas::{Three, eventually};
use crate::server::PATIENCE;

/// As a wrong MTU does, it stalls a connection at the server's first large packet.
async fn narrow_path_to(server: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let Ok(mut far) = TcpStream::connect(&server).await else { continue };
            tokio::spawn(async move {
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                    (near.split(), far.split());
                let down = async {
                    let mut packet = [0; 1500];
                    while let Ok(bytes @ 1..1400) = from_far.read(&mut packet).await {
                        to_near.write_all(&packet[..bytes]).await.ok();
                    }
                    std::future::pending().await
                };
                tokio::select! {
                    _ = copy(&mut from_near, &mut to_far) => {}
                    () = down => {}
                }
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_answers_a_knock_itself() {
    let mut three = Three::running().await;
    for config in &three.configs {
        eventually(async || knock(&config.listen, PATIENCE).await.filter(|&it| it)).await;
    }
    three.stop([0, 1]).await;
    eventually(async || knock(&three.configs[2].listen, PATIENCE).await.filter(|&it| it)).await;
    assert_eq!(knock(&three.configs[0].listen, PATIENCE).await, Some(false));
}

/// Only replica 2 has a sound port, and it is the last in turn.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_port_loses_large_packets_gives_way() {
    let mut three = Three::plan().await;
    for narrow in [0, 1] {
        let address = narrow_path_to(three.configs[narrow].listen.clone()).await;
        for config in &mut three.configs {
            config.replicas.as_mut().unwrap().addresses[narrow] = address.clone();
        }
    }
    three.start(0..3).await;
    let client = ChainClient::new(&three.configs[2].listen);
    eventually(async || client.leader().await.ok().filter(|&it| it == 2)).await;
}
