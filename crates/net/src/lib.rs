//! Noise over UDP and TCP, framing and limits. See `docs/reference/links.md`.
//!
//! A node listens, dials and sends through one [`Switchboard`], and reads its [`Event`]s. It must
//! answer `Accepted` with a frame, even an empty one, as that frame completes the handshake.
//! `Closed` comes once for each connection that the node did not end itself. Events that were
//! already queued still arrive after the node's own `close`.

mod budget;
mod connecting;
mod connection;
pub mod datagram;
mod delivery;
mod detour;
mod dial;
mod event;
pub mod event_loop;
mod framing;
mod knock;
mod limits;
mod listen;
pub mod names;
mod noise;
mod outbox;
mod own_keys;
mod pace;
mod ports;
mod reflex;
mod seats;
mod shortcut;
mod socket;
mod sources;
mod standby;
mod switchboard;
mod timers;
mod udp;

pub use connecting::end_if_unacknowledged;
pub use detour::{Ferry, Group, Leader, Way};
pub use dial::Dial;
pub use event::{CloseCause, ConnectionId, Event, LinkId};
pub use knock::{answer_knock, knock, take_knock};
pub use limits::{Limits, MAX_HELLO_BYTES, MAX_PENDING_HANDSHAKES};
pub use listen::{ListenError, bind};
pub use own_keys::OwnKeys;
pub use ports::{Reservations, own_loopback};
pub use reflex::{LastTalk, Reflex};
pub use socket::Traffic;
pub use sources::{Holdings, Source};
pub use standby::{TakeoverToken, takeover_token};
pub use switchboard::Switchboard;
pub use udp::BUFFER_BYTES as DATAGRAM_BUFFER_BYTES;
