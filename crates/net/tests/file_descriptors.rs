//! A process of its own, because it uses up every file descriptor.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyfern_net::Switchboard;
use tallyfern_wire::crypto::Secret;

#[tokio::test]
async fn a_listener_out_of_file_descriptors_rests_and_then_recovers() {
    let (board, _events) = Switchboard::new();
    let key = Arc::new(Secret([1; 32]).link_key());
    let address = board.listen("127.0.0.1:0", key, |_| None).await.unwrap();
    let mut waiting = std::net::TcpStream::connect(address).unwrap();
    waiting.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    waiting.write_all(b"TF\xff\x01").unwrap();

    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..usual }).unwrap();
    let runtime = tokio::runtime::Handle::current().metrics();
    let rests_before = runtime.worker_park_count(0);
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(runtime.worker_park_count(0) > rests_before + 2, "the listener spins");
    assert_eq!(board.traffic().received_bytes, 0);

    setrlimit(Resource::Nofile, usual).unwrap();
    let answer = tokio::task::spawn_blocking(move || waiting.read(&mut [0; 4]).unwrap());
    assert_eq!(answer.await.unwrap(), 4);
}
