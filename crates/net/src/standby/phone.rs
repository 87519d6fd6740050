//! A dialler's side: it leaves tokens, and ends the connection whose token comes back.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::{RENEW_EVERY, TakeoverToken, takeover_token};
use crate::datagram::{Datagram, Id, Notice};
use crate::outbox::{Ending, Outbox};
use crate::{CloseCause, Dial, Switchboard, names};

/// A short visit sends nothing. Until then its hello serves as a token.
const ENLIST_AFTER: Duration = Duration::from_secs(1);

/// The others hear this often that a connection is in use, and tell the latest of those first.
const BUSY_EVERY: Duration = Duration::from_secs(2);

/// With an empty hello anybody could work the token out, so it is random then.
pub fn token_for(dial: &Dial) -> TakeoverToken {
    let mut token = takeover_token(&dial.own_key.public(), &dial.hello);
    if dial.hello.is_empty() {
        aws_lc_rs::rand::fill(&mut token).expect("the system has random bytes");
    }
    token
}

/// Keeps `token` at each of the `others`, until it is dropped. A last byte tells their answers apart.
pub async fn stand_by(
    board: &Switchboard,
    outbox: &Outbox,
    token: TakeoverToken,
    others: Vec<String>,
) -> Infallible {
    sleep(ENLIST_AFTER).await;
    let id = |place: usize| std::array::from_fn(|at| token.get(at).copied().unwrap_or(place as u8));
    let others = others.into_iter().enumerate();
    join_all(others.map(|(place, address)| keep_token_at(board, outbox, id(place), address))).await;
    pending().await
}

async fn keep_token_at(
    board: &Switchboard,
    outbox: &Outbox,
    token: Id,
    address: String,
) -> Option<Infallible> {
    let servers = Box::pin(names::resolve(&address)).await.ok()?;
    let mut inbox = board.post().inbox(token)?;
    // A receipt shows that the token has arrived, and which of several addresses works.
    let (mut has_receipt, mut turn) = (outbox.is_sure() && servers.len() == 1, 0);
    let mut pause = if has_receipt { RENEW_EVERY } else { ENLIST_AFTER };
    let is_server = outbox.limits.keep_alive.is_some();
    // Its hello has just said so.
    let mut busy_again_at = Instant::now() + BUSY_EVERY - ENLIST_AFTER;
    loop {
        let server = servers[turn % servers.len()];
        let socket = Box::pin(board.post().socket_for(board, server)).await.ok();
        let send =
            |notice: Notice| socket.as_ref().map(|it| it.send(&notice.datagram(token), server));
        let renewal = if is_server { Notice::Server } else { Notice::Renew };
        send(if has_receipt { renewal } else { Notice::Enlist });
        let sent = Instant::now();
        loop {
            tokio::select! {
                arrival = inbox.next() => match arrival.datagram() {
                    Datagram::Notice(Notice::Receipt, _) if !has_receipt => {
                        (has_receipt, pause) = (true, RENEW_EVERY);
                        is_server.then(|| send(renewal));
                    }
                    Datagram::Notice(Notice::TakenOver, _) => {
                        outbox.end(Ending::Fail(CloseCause::TakenOver));
                    }
                    _ => {}
                },
                () = business_after(outbox, busy_again_at), if !is_server => {
                    busy_again_at = Instant::now() + BUSY_EVERY;
                    send(Notice::Busy);
                }
                () = sleep_until(sent + pause) => break,
            }
        }
        turn += usize::from(!has_receipt);
        pause = RENEW_EVERY.min(2 * pause);
    }
}

async fn business_after(outbox: &Outbox, at: Instant) {
    sleep_until(at).await;
    outbox.next_business().await;
}
