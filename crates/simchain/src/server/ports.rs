//! The connections of nodes and of control.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::Refusal;
use tallyfern_chain::protocol::{CHAIN, CONTROL, Link, Request, Service, invalid};
use tallyfern_net::names;
use tallyfern_wire::codec;
use tallyfern_wire::frame::only_message;
use tokio::io::{BufReader, copy, copy_buf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::node::Node;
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
/// Accepting fails while file descriptors are short, and dialling while the leader is dead.
const RETRY_DELAY: Duration = Duration::from_millis(100);
const PASSED_ON_BYTES: usize = 32 << 10;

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
}

impl Port {
    pub async fn accept(self, listener: TcpListener, post: watch::Receiver<Post>) {
        let mut connections = JoinSet::new();
        let seats =
            Seats::new(MAX_CONNECTIONS, FULL_FRAMES.saturating_mul(self.service().max_frame_bytes));
        loop {
            let accepted = listener.accept().await;
            while connections.try_join_next().is_some() {}
            match accepted {
                Ok((stream, peer)) => {
                    let (post, seat) = (post.clone(), seats.take(peer.ip().into()));
                    connections.spawn(async move {
                        let error = tokio::select! {
                            biased;
                            () = seat.evicted() => io::Error::other("others needed its room"),
                            Err(error) = self.attend(stream, &seat, post) => error,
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
        stream: TcpStream,
        seat: &Seat,
        mut post: watch::Receiver<Post>,
    ) -> io::Result<Infallible> {
        let find = async {
            loop {
                let now = post.borrow_and_update().clone();
                tokio::select! {
                    Some(answerer) = self.answerer(now) => return io::Result::Ok(answerer),
                    changed = post.changed() => changed.map_err(io::Error::other)?,
                }
            }
        };
        let answerer = timeout(GREETING_TIMEOUT, find).await??;
        let served = async {
            match answerer {
                Answerer::Own(node) => self.converse(stream, seat, node).await,
                Answerer::Other(leader) => pass_on(stream, leader).await,
            }
        };
        tokio::select! {
            ended = served => ended,
            _ = post.changed() => Err(io::Error::other("the leader has changed")),
        }
    }

    async fn answerer(self, post: Post) -> Option<Answerer> {
        match (post, self) {
            (Post::Leader(node), Self::Public) => Some(Answerer::Own(node)),
            // Control takes the first replica that greets, and repeats no call.
            (Post::Leader(node), Self::Control) => {
                node.confirm_lead().await.ok().map(|()| Answerer::Own(node))
            }
            (Post::Follower { leaders_address }, Self::Public) => loop {
                // A leader that hangs still takes connections, but does not greet.
                if let Ok(leader) = names::connect(&leaders_address).await
                    && let Ok(1) = leader.peek(&mut [0]).await
                {
                    return Some(Answerer::Other(leader));
                }
                sleep(RETRY_DELAY).await;
            },
            _ => None,
        }
    }

    async fn converse(
        self,
        stream: TcpStream,
        seat: &Seat,
        node: Arc<Node>,
    ) -> io::Result<Infallible> {
        let mut link = timeout(GREETING_TIMEOUT, Link::greet(stream, self.service())).await??;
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
                if !is_confirmed && !matches!(request, Request::Blocks(_)) {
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

fn decode<T: serde::de::DeserializeOwned>(frame: Vec<u8>) -> io::Result<T> {
    codec::decode_padded(&frame).map_err(invalid)
}

/// Until either side ends. The leader applies its limits, and ends an idle connection.
async fn pass_on(mut caller: TcpStream, mut leader: TcpStream) -> io::Result<Infallible> {
    caller.set_nodelay(true)?;
    leader.set_nodelay(true)?;
    let (mut from_caller, mut to_caller) = caller.split();
    let (from_leader, mut to_leader) = leader.split();
    let mut from_leader = BufReader::with_capacity(PASSED_ON_BYTES, from_leader);
    tokio::select! {
        copied = copy(&mut from_caller, &mut to_leader) => copied?,
        copied = copy_buf(&mut from_leader, &mut to_caller) => copied?,
    };
    Err(io::ErrorKind::UnexpectedEof.into())
}
