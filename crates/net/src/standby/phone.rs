//! A dialler's side: it leaves tokens, and ends the connection whose token comes back.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::RENEW_EVERY;
use crate::connection::Connection;
use crate::datagram::{Datagram, Id, Notice};
use crate::outbox::Ending;
use crate::{CloseCause, names};

/// A short visit sends nothing. Until then its hello serves as a token.
const ENLIST_AFTER: Duration = Duration::from_secs(1);

/// Keeps a token of `connection` at each of the `others`, until it is dropped.
pub async fn stand_by(connection: &Connection, others: Vec<String>) -> Infallible {
    sleep(ENLIST_AFTER).await;
    join_all(others.into_iter().map(|address| keep_token_at(connection, address))).await;
    pending().await
}

async fn keep_token_at(connection: &Connection, address: String) -> Option<Infallible> {
    let (board, servers) =
        (&connection.switchboard, Box::pin(names::resolve(&address)).await.ok()?);
    let mut token = Id::default();
    aws_lc_rs::rand::fill(&mut token).expect("the system has random bytes");
    let mut inbox = board.post().inbox(token)?;
    let (mut pause, mut has_receipt, mut turn) = (ENLIST_AFTER, false, 0);
    loop {
        let server = servers[turn % servers.len()];
        if let Ok(socket) = Box::pin(board.post().socket_for(board, server)).await {
            let notice = if has_receipt { Notice::Renew } else { Notice::Enlist };
            socket.send(&notice.datagram(token), server);
        }
        let sent = Instant::now();
        while let Ok(arrival) = timeout_at(sent + pause, inbox.next()).await {
            match arrival.datagram() {
                Datagram::Notice(Notice::Receipt, _) => (has_receipt, pause) = (true, RENEW_EVERY),
                Datagram::Notice(Notice::TakenOver, _) => {
                    connection.outbox.end(Ending::Fail(CloseCause::TakenOver));
                }
                _ => {}
            }
        }
        turn += usize::from(!has_receipt);
        pause = RENEW_EVERY.min(2 * pause);
    }
}
