//! The connections of nodes and of control.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::Refusal;
use tallyfern_chain::protocol::{CHAIN, CONTROL, Link, Request, Service, invalid};
use tallyfern_net::{answer_knock, take_knock};
use tallyfern_wire::codec;
use tallyfern_wire::frame::only_message;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::node::Node;
use super::passing::{Carried, pass_on};
use super::seats::{Seat, Seats};
use super::terms::Post;

/// On each port.
const MAX_CONNECTIONS: usize = 4096;
/// A port's unanswered requests and unread answers may fill this many frames.
const FULL_FRAMES: usize = 32;
/// For the caller's greeting, and before that for a leader.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// For the next request to arrive, and for an answer to be read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails while file descriptors are short.
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Port {
    Public,
    Control,
}

/// Who answers a connection.
enum Answerer {
    Own(Arc<Node>),
    /// A connection to the leader.
    Other(TcpStream),
    /// The caller is a mate, which tries this very port.
    Door,
}

impl Port {
    pub async fn accept(
        self,
        listener: TcpListener,
        mut carried: mpsc::Receiver<Carried>,
        post: watch::Receiver<Post>,
    ) {
        let mut connections = JoinSet::new();
        let seats =
            Seats::new(MAX_CONNECTIONS, FULL_FRAMES.saturating_mul(self.service().max_frame_bytes));
        loop {
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted.map(|(stream, peer)| (stream, peer.ip())),
                Some((tunnel, peer)) = carried.recv() => {
                    TcpStream::from_std(tunnel).map(|stream| (stream, peer))
                }
            };
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok((stream, peer)) => {
                    let (post, seat) = (post.clone(), seats.take(peer.into()));
                    connections.spawn(async move {
                        let error = tokio::select! {
                            biased;
                            () = seat.evicted() => io::Error::other("others needed its room"),
                            Err(error) = self.attend(stream, peer, &seat, post) => error,
                        };
                        tracing::debug!(%peer, %error, "connection ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    fn service(self) -> &'static Service {
        if self == Self::Public { &CHAIN } else { &CONTROL }
    }

    /// A connection has one leader for life, and waits if there is none yet.
    async fn attend(
        self,
        mut stream: TcpStream,
        peer: IpAddr,
        seat: &Seat,
        mut post: watch::Receiver<Post>,
    ) -> io::Result<Infallible> {
        let find = async {
            loop {
                let now = post.borrow_and_update().clone();
                tokio::select! {
                    Some(answerer) = self.answerer(now, &mut stream, peer) => return io::Result::Ok(answerer),
                    changed = post.changed() => changed.map_err(io::Error::other)?,
                }
            }
        };
        let answerer = timeout(GREETING_TIMEOUT, find).await??;
        let served = async {
            match answerer {
                Answerer::Own(node) => self.converse(stream, seat, node).await,
                Answerer::Other(leader) => pass_on(stream, leader).await,
                Answerer::Door => end_with_answer(stream).await,
            }
        };
        tokio::select! {
            ended = served => ended,
            _ = post.changed() => Err(io::Error::other("the leader has changed")),
        }
    }

    async fn answerer(self, post: Post, stream: &mut TcpStream, peer: IpAddr) -> Option<Answerer> {
        match (post, self) {
            (Post::Leader(node), Self::Public) => Some(Answerer::Own(node)),
            // Control takes the first replica that greets, and repeats no call.
            (Post::Leader(node), Self::Control) => {
                node.confirm_lead().await.ok().map(|()| Answerer::Own(node))
            }
            (_, Self::Public) if take_knock(stream).await.ok()? => Some(Answerer::Door),
            (Post::Follower(ways), Self::Public) => Some(Answerer::Other(ways.connect(peer).await)),
            _ => None,
        }
    }

    async fn converse(
        self,
        mut stream: TcpStream,
        seat: &Seat,
        node: Arc<Node>,
    ) -> io::Result<Infallible> {
        // A follower waits for this before it passes its caller's on.
        stream.write_all(&self.service().greeting()).await?;
        let until = Instant::now() + GREETING_TIMEOUT;
        if timeout_at(until, take_knock(&mut stream)).await?? {
            return end_with_answer(stream).await;
        }
        let mut link = timeout_at(until, Link::await_greeting(stream, self.service())).await??;
        let end_term = |failure| {
            node.failures.try_send(failure).ok();
            io::Error::other("the term has ended")
        };
        // What had come before the lead was last confirmed. A flight of requests waits only once.
        let mut confirmed_bytes = 0;
        loop {
            let frame = link.receive_noting(|bytes| seat.hold_more(bytes));
            let frame = timeout(IDLE_TIMEOUT, frame).await??;
            seat.note_request();
            let answer = if self == Self::Control {
                node.clone().obey(decode(frame)?).await
            } else {
                let is_confirmed = confirmed_bytes > 0;
                confirmed_bytes -= confirmed_bytes.min(size_of::<u32>() + frame.len());
                let Some(request) = only_message(&{ frame }).map_err(invalid)? else {
                    // It is a later release's, and every request has an answer.
                    let refusal = Err::<(), _>(Refusal("this chain knows no such request".into()));
                    timeout(IDLE_TIMEOUT, link.answer(&codec::encode(&refusal))).await??;
                    seat.release();
                    continue;
                };
                if matches!(request, Request::Lead) {
                    // At once, as the caller is choosing among links.
                    timeout(IDLE_TIMEOUT, link.send(&node.lead())).await??;
                    seat.release();
                    continue;
                }
                // A page is confirmed after its wait for a block.
                if matches!(request, Request::Blocks(_) | Request::LeanBlocks(_)) {
                    seat.note_follower();
                } else if !is_confirmed {
                    confirmed_bytes = link.waiting().len();
                    node.confirm_lead().await.map_err(end_term)?;
                }
                node.clone().answer(request).await
            };
            let answer = answer.map_err(end_term)?;
            // Followers share a page with each other, and with the cache.
            seat.hold_more(answer.len() / (Arc::strong_count(&answer) - 1).max(1));
            timeout(IDLE_TIMEOUT, link.answer(&answer)).await??;
            seat.release();
        }
    }
}

async fn end_with_answer(knock: TcpStream) -> io::Result<Infallible> {
    answer_knock(knock).await?;
    Err(io::ErrorKind::UnexpectedEof.into())
}

fn decode<T: serde::de::DeserializeOwned>(frame: Vec<u8>) -> io::Result<T> {
    codec::decode_padded(&frame).map_err(invalid)
}
