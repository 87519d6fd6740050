//! Noise over UDP and TCP, framing and limits. See `docs/links.md`.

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
mod limits;
mod listen;
pub mod names;
mod noise;
mod outbox;
mod own_keys;
mod pace;
mod ports;
mod seats;
mod socket;
mod sources;
mod standby;
mod switchboard;
mod timers;
mod udp;

pub use detour::{Ferry, Group, Leader, Way};
pub use dial::Dial;
pub use event::{CloseCause, ConnectionId, Event, LinkId};
pub use limits::{Limits, MAX_HELLO_BYTES, MAX_PENDING_HANDSHAKES};
pub use listen::{ListenError, bind};
pub use own_keys::OwnKeys;
pub use ports::{Reservations, own_loopback};
pub use socket::Traffic;
pub use sources::{Holdings, Source};
pub use standby::{TakeoverToken, takeover_token};
pub use switchboard::Switchboard;
