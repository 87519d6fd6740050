//! The bounds on a connection.

use std::time::Duration;

use tallyfern_wire::limits::{MAX_PHONE_FRAME_BYTES, MAX_SERVER_FRAME_BYTES};

use crate::detour::PING_EVERY;
use crate::noise::{MAX_MESSAGE_BYTES, MESSAGE_1_OVERHEAD_BYTES};

/// A hello must fit in Noise message 1.
pub const MAX_HELLO_BYTES: usize = MAX_MESSAGE_BYTES - MESSAGE_1_OVERHEAD_BYTES;

/// Sockets of one listener whose hello has not yet reached the owner.
pub const MAX_PENDING_HANDSHAKES: usize = 1024;

/// A listener has memory for this many full queues.
const FULL_QUEUES: usize = 128;

/// Links grow with the square of the relays and towers. Up to this many have under 5,000.
const SMALL_MESH_SERVERS: usize = 120;
/// A third of the idle timeout.
const QUIET_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Limits {
    /// In either direction.
    pub max_frame_bytes: usize,
    /// Counts a listener's connections that have these very limits, so that phones cannot crowd
    /// out servers. Dials are not counted.
    pub max_connections: usize,
    /// Of those, the ones with a TCP socket, and so a file descriptor.
    pub max_sockets: usize,
    /// Of those, for peers that cannot make themselves new keys.
    pub max_connections_of_a_key: Option<usize>,
    /// Unsent bytes of one connection.
    pub max_queued_bytes: usize,
    /// From a dial to its answer, or from `Accepted` to the owner's first frame.
    pub handshake_timeout: Duration,
    /// With nothing received.
    pub idle_timeout: Duration,
    /// How often to show life when there is nothing to send.
    pub keep_alive: Option<Duration>,
    /// How often a leader times a link that it has dialled.
    pub ping_every: Duration,
}

impl Limits {
    /// The unsent bytes and unfinished frames of all the connections that `max_connections` counts.
    pub const fn max_shared_bytes(&self) -> usize {
        self.max_queued_bytes.saturating_mul(FULL_QUEUES)
    }

    /// How fast a listener reads one connection. A faster sender is made to wait.
    pub fn max_read_bytes_per_s(&self) -> usize {
        self.max_queued_bytes.max(self.max_frame_bytes.saturating_mul(8))
    }

    /// No keep-alives, since a phone pays for every byte: its wallet pings when it needs to.
    pub const fn phones() -> Self {
        Self {
            max_frame_bytes: MAX_PHONE_FRAME_BYTES,
            max_connections: 120_000,
            max_sockets: 17_000,
            max_connections_of_a_key: None,
            max_queued_bytes: 8 * MAX_PHONE_FRAME_BYTES,
            handshake_timeout: Duration::from_secs(15),
            idle_timeout: Duration::from_secs(90),
            keep_alive: None,
            ping_every: PING_EVERY,
        }
    }

    /// A peer that is silent for seconds may only be short of CPU. A leader gives such a link up sooner
    /// only for one that answers.
    pub const fn servers() -> Self {
        Self {
            max_frame_bytes: MAX_SERVER_FRAME_BYTES,
            max_connections: 1024,
            max_sockets: 1024,
            // Enough for a relay's replicas, and for links that have died unnoticed.
            max_connections_of_a_key: Some(16),
            max_queued_bytes: 16 * MAX_SERVER_FRAME_BYTES,
            handshake_timeout: Duration::from_secs(3),
            idle_timeout: Duration::from_secs(6),
            keep_alive: Some(Duration::from_millis(500)),
            ping_every: PING_EVERY,
        }
    }

    /// Nobody waits for one tower, and there are thousands of such links, so they are quieter.
    pub const fn towers() -> Self {
        Self { keep_alive: Some(QUIET_PERIOD), ..Self::servers() }
    }

    /// In a large mesh a server's links are quieter, and a slow or silent one is found seconds later.
    pub(crate) fn among(self, servers: usize) -> Self {
        if servers <= SMALL_MESH_SERVERS || self.keep_alive.is_none() {
            return self;
        }
        Self { keep_alive: Some(QUIET_PERIOD), ping_every: QUIET_PERIOD, ..self }
    }
}
