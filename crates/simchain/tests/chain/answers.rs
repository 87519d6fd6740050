//! A client against a server whose answers are well formed, and impossible.

use bitcoin::OutPoint;
use serde::Serialize;
use tallyfern_chain::{ChainClient, ChainError, Cursor};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::{Height, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

/// Gives `answer` to one request.
async fn client_of(answer: impl Serialize) -> ChainClient {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ChainClient::new(listener.local_addr().unwrap().to_string());
    let frame = codec::encode(&Ok::<_, ()>(answer));
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        let greeting = stream.read_u64().await.unwrap().to_be_bytes();
        let length = (frame.len() as u32).to_be_bytes();
        stream.write_all(&[&greeting[..], &length, &frame].concat()).await.unwrap();
        let _ = stream.read_to_end(&mut Vec::new()).await;
    });
    client
}

#[tokio::test]
async fn a_height_that_would_overflow_a_deadline_is_refused() {
    let height = Height::MAX;
    let tip = client_of(Cursor { height, ..Cursor::genesis() }).await.tip().await;
    assert!(matches!(tip, Err(ChainError::Refused(_))));
    let client = client_of(vec![OutputStatus::Unspent { height, amount: 1 }]).await;
    assert!(matches!(client.outputs(&[OutPoint::null()]).await, Err(ChainError::Refused(_))));
}
