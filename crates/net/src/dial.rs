//! Outbound connections, and links that redial.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tokio::time::{Instant, sleep};

use crate::connection::{Connection, Session};
use crate::framing::{Opening, put_payload, put_record};
use crate::noise::{self, MESSAGE_1_OVERHEAD_BYTES};
use crate::outbox::Ending;
use crate::socket::{Meter, Socket};
use crate::standby::stand_by;
use crate::timers::patiently;
use crate::{CloseCause, Event, Limits, LinkId, MAX_HELLO_BYTES, Switchboard, names};

/// While a hung leader keeps a dial waiting, a follower that turned it away may be elected.
const ASK_AGAIN_PAUSE: Duration = Duration::from_millis(250);
/// An election is over by then. After it the pauses double: the leader is more likely busy than
/// hung, and thousands of waiting dials would swamp its followers.
const ASK_OFTEN_FOR: Duration = Duration::from_millis(1250);
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(100);
const MAX_REDIAL_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Dial {
    /// `host:port` of each server that holds `peer_key`.
    pub addresses: Vec<String>,
    pub own_key: Arc<DhKey>,
    pub peer_key: DhPublic,
    /// At most [`MAX_HELLO_BYTES`]. It may be delivered more than once, and lacks forward secrecy.
    pub hello: Vec<u8>,
    pub limits: Limits,
}

pub async fn dial_once(connection: Connection, dial: Box<Dial>) {
    // Boxed, so that an idle connection does not keep the room that its handshake needed.
    let handshake = Box::pin(async {
        tokio::select! {
            biased;
            cause = called_off(&connection) => Err(cause),
            session = shake_hands(&dial, connection.switchboard.meter()) => session,
        }
    })
    .await;
    let Dial { addresses: mut others, limits, .. } = { *dial };
    match handshake {
        // With keep-alives, silence shows soon enough.
        Ok((place, session)) if others.len() > 1 && limits.keep_alive.is_none() => {
            others.swap_remove(place);
            tokio::select! {
                biased;
                () = connection.run(Ok(session)) => {}
                _ = Box::pin(stand_by(&connection, others)) => {}
            }
        }
        _ => connection.run(handshake.map(|(_, session)| session)).await,
    }
}

/// A dial goes on if it has frames to flush, or if the peer must not see it end.
async fn called_off(connection: &Connection) -> CloseCause {
    match connection.outbox.ending().await {
        Ending::Fail(cause) => cause,
        Ending::Close if connection.outbox.is_empty() => CloseCause::PeerClosed,
        Ending::Close | Ending::Abandon => std::future::pending().await,
    }
}

pub async fn keep_dialling(switchboard: Switchboard, link: LinkId, dial: Dial) {
    let mut pause = MIN_REDIAL_PAUSE;
    let mut last_cause = None;
    while switchboard.has_link(link) {
        match shake_hands(&dial, switchboard.meter()).await {
            Ok((_, session)) => {
                let Some(connection) = switchboard.register_on_link(link, dial.limits) else {
                    return;
                };
                switchboard.report(Event::Dialled { link, connection: connection.id }).await;
                connection.run(Ok(session)).await;
                (pause, last_cause) = (MIN_REDIAL_PAUSE, None);
            }
            Err(cause) if last_cause.as_ref() == Some(&cause) => {}
            Err(cause) => {
                if is_outage(&cause) {
                    tracing::debug!(addresses = ?dial.addresses, %cause, "link is down");
                } else {
                    tracing::warn!(addresses = ?dial.addresses, %cause, "link is refused");
                }
                last_cause = Some(cause);
            }
        }
        sleep(pause).await;
        pause = MAX_REDIAL_PAUSE.min(pause * 3 / 2);
    }
}

/// Whether the server is merely down or not leading, which says the least about why a dial failed.
fn is_outage(cause: &CloseCause) -> bool {
    use CloseCause::{HandshakeTimeout, Io, NotAccepting, Unreachable};
    matches!(cause, Unreachable { .. } | NotAccepting | HandshakeTimeout | Io(_))
}

/// Sends one message 1 to every address, and keeps the first socket whose answer is authentic.
/// Gives the place of that address too.
async fn shake_hands(dial: &Dial, meter: &Arc<Meter>) -> Result<(usize, Box<Session>), CloseCause> {
    if dial.hello.len() > MAX_HELLO_BYTES {
        return Err(CloseCause::HelloTooLarge { bytes: dial.hello.len() });
    }
    let mut handshake = noise::initiator(&dial.own_key, &dial.peer_key);
    let mut opening = Opening::Message1.start();
    put_record(&mut opening, MESSAGE_1_OVERHEAD_BYTES + dial.hello.len(), |out| {
        handshake.write_message(&dial.hello, out)
    })
    .map_err(|_| CloseCause::WrongKey)?;

    let (opening, began) = (&opening, Instant::now());
    let attempt = |index: usize, again: bool| async move {
        if again {
            sleep(ASK_AGAIN_PAUSE.max(began.elapsed().saturating_sub(ASK_OFTEN_FOR))).await;
        }
        (index, ask(&dial.addresses[index], opening, meter).await)
    };
    let mut attempts: FuturesUnordered<_> =
        (0..dial.addresses.len()).map(|index| attempt(index, false)).collect();
    let mut failures = vec![None; dial.addresses.len()];
    let mut stream = BytesMut::new();
    let race = async {
        while failures.contains(&None) {
            let (index, answer) = attempts.next().await?;
            let authentic = answer.and_then(|(socket, message)| {
                put_payload(&mut stream, &message, |sealed, out| {
                    handshake.read_message(sealed, out)
                })
                .map(|()| socket)
            });
            match authentic {
                Ok(socket) => return Some((index, socket)),
                Err(cause) => {
                    if is_outage(&cause) {
                        attempts.push(attempt(index, true));
                    }
                    failures[index] = Some(cause);
                }
            }
        }
        None
    };
    match patiently(dial.limits.handshake_timeout, race).await.flatten() {
        Some((index, socket)) => Ok((index, Session::new(socket, handshake, stream, Vec::new()))),
        None => Err(most_telling(failures)),
    }
}

async fn ask(
    address: &str,
    opening: &[u8],
    meter: &Arc<Meter>,
) -> Result<(Socket, BytesMut), CloseCause> {
    let exchange = async {
        let stream = names::connect(address).await.map_err(|error| match error.kind() {
            std::io::ErrorKind::ConnectionReset => CloseCause::PeerClosed,
            _ => CloseCause::Unreachable { address: address.into(), reason: error.to_string() },
        })?;
        let mut socket = Socket::new(stream, meter)?;
        socket.writer.write(opening).await?;
        let message = socket.reader.read_opening(Opening::Message2).await?;
        Ok((socket, message))
    };
    exchange.await.map_err(|cause| match cause {
        CloseCause::PeerClosed => CloseCause::NotAccepting,
        cause => cause,
    })
}

/// `None` stands for an address that never answered.
fn most_telling(failures: Vec<Option<CloseCause>>) -> CloseCause {
    let causes = failures.into_iter().map(|cause| cause.unwrap_or(CloseCause::HandshakeTimeout));
    causes
        .min_by_key(|cause| (is_outage(cause), *cause != CloseCause::HandshakeTimeout))
        .unwrap_or(CloseCause::NoAddress)
}
