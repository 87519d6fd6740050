//! What a switchboard tells its owner.

use std::io;

use tallyfern_wire::crypto::DhPublic;

use crate::MAX_HELLO_BYTES;

pub use tallyfern_wire::ConnectionId;

/// A succession of connections to one peer. Never reused by one switchboard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Events that were already queued still arrive after the owner has closed their connection.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// An inbound connection. `hello` rode in Noise message 1, so it may be a replay. The owner
    /// must send a frame, even an empty one, to complete the handshake.
    Accepted { connection: ConnectionId, peer: DhPublic, hello: Vec<u8> },
    /// A link is up. The frame that the peer answered with comes next.
    Dialled { link: LinkId, connection: ConnectionId },
    /// On a dialled connection, the first frame is the peer's answer to the hello.
    Frame { connection: ConnectionId, bytes: Vec<u8> },
    /// The last event of each connection that the owner has not ended itself, failed dials included.
    Closed { connection: ConnectionId, cause: CloseCause },
}

/// A refusal during the handshake is not authenticated: show it, but decide nothing lasting by it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseCause {
    #[error("the peer closed the connection")]
    PeerClosed,
    #[error("cannot reach {address:?}: {reason}")]
    Unreachable { address: String, reason: String },
    #[error("this device has no network that leads there")]
    NoNetwork,
    #[error("no name server has answered for {address:?}")]
    NoNameServer { address: String },
    #[error("there is no address to dial")]
    NoAddress,
    #[error("the peer is not accepting connections")]
    NotAccepting,
    #[error(
        "{} needs an update: the peer speaks protocol version {theirs}, and this program version {ours}",
        if theirs > ours { "this program" } else { "the peer" }
    )]
    VersionMismatch { ours: u8, theirs: u8 },
    #[error("the peer does not hold the expected key")]
    WrongKey,
    #[error("the peer does not admit this key")]
    NotAdmitted,
    #[error("the peer has too many connections")]
    Busy,
    #[error("the handshake did not finish in time")]
    HandshakeTimeout,
    #[error("the peer has been silent for too long")]
    IdleTimeout,
    #[error("another server of the group has taken over")]
    TakenOver,
    #[error("the link has found a better way")]
    Rerouted,
    #[error("the peer sent bytes that are not this protocol's, or were changed on the way")]
    Corrupt,
    #[error("a frame of {bytes} bytes is over the limit of {limit_bytes}")]
    FrameTooLarge { bytes: usize, limit_bytes: usize },
    #[error("a hello of {bytes} bytes is over the limit of {MAX_HELLO_BYTES}")]
    HelloTooLarge { bytes: usize },
    #[error("more than {limit_bytes} bytes were waiting for the peer to read")]
    QueueFull { limit_bytes: usize },
    #[error("connections held more than {limit_bytes} bytes in all, and this one for longest")]
    OverBudget { limit_bytes: usize },
    #[error("the connection failed: {0}")]
    Io(io::ErrorKind),
}

impl From<io::Error> for CloseCause {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe => Self::PeerClosed,
            kind => Self::Io(kind),
        }
    }
}
