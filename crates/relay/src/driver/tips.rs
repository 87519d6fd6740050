//! The leader's reads of the tip (R21).

use std::time::Duration;

use tallyfern_chain::{ChainAddresses, ChainClient};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::Input;
use crate::timing::LONGEST_TIP_READ_MS;

/// Answers each `Cleared::read_tip`, on links of its own so that none waits behind a broadcast.
/// A late answer is passed on too, as it shows how far away the chain is.
pub(super) fn read_tips(
    address: impl Into<ChainAddresses>,
) -> (watch::Sender<u64>, mpsc::Receiver<Input>) {
    let chain = ChainClient::patient(address);
    let ((questions, mut asked), (answers, answered)) = (watch::channel(0), mpsc::channel(1));
    tokio::spawn(async move {
        while asked.changed().await.is_ok() {
            let asked_ms = *asked.borrow_and_update();
            let (chain, answers) = (chain.clone(), answers.clone());
            tokio::spawn(async move {
                let read = timeout(Duration::from_millis(LONGEST_TIP_READ_MS), chain.tip());
                let height = read.await.ok().and_then(|tip| Some(tip.ok()?.height));
                // The term's end drops both channels.
                answers.send(Input::Tip { asked_ms, height }).await.ok();
            });
        }
    });
    (questions, answered)
}

#[cfg(test)]
mod tests {
    use tallyfern_chain::protocol::{CHAIN, Link};
    use tallyfern_chain::{Cursor, Refusal};
    use tallyfern_wire::codec;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn the_tip_is_read_though_a_new_link_takes_longer_than_a_read_may() {
        let chain = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (questions, mut answers) = read_tips(chain.local_addr().unwrap().to_string());
        questions.send_replace(7);
        let (stream, _) = chain.accept().await.unwrap();
        // Two round trips of 1.8 s.
        tokio::time::sleep(Duration::from_millis(3600)).await;
        let mut link = Link::greet(stream, &CHAIN).await.unwrap();
        link.receive().await.unwrap();
        link.send(&codec::encode(&Ok::<_, Refusal>(Cursor::genesis()))).await.unwrap();
        assert!(matches!(answers.recv().await, Some(Input::Tip { asked_ms: 7, height: Some(0) })));
    }
}
