//! When a dial asks each address by TCP.
//!
//! A refused connection is nine packets, and the kernel repeats an unanswered one seven times. A hello
//! by datagram is one. So a phone, which is one of thousands, asks by TCP as seldom as it can.

use std::time::Duration;

use crate::names::Route;

/// While a hung leader keeps a dial waiting, a follower that turned it away may be elected.
const ASK_AGAIN_PAUSE: Duration = Duration::from_millis(100);
/// An election is over by then. After it the leader is more likely busy than hung.
const ELECTION: Duration = Duration::from_millis(1250);
/// Each of a phone's pauses is this many times as long as the last.
const GROWTH: u32 = 3;
const EAGER_PAUSE: Duration = Duration::from_millis(400);
const SPARING_PAUSE: Duration = Duration::from_secs(5);
const SPARING_HEAD_START: Duration = Duration::from_secs(2);
/// The kernel repeats a connection's first packet after a second.
const ONE_TRY: Duration = Duration::from_millis(900);
/// Above the round trip of the slowest link.
const SLOWEST_CONNECT: Duration = Duration::from_millis(3900);

#[derive(Clone, Copy)]
pub enum Persistence {
    /// TCP is the dial's only way.
    Wired,
    /// `overdue` is how long an answer should take.
    Eager { overdue: Duration },
    /// The link may have become slow, so the address at `patient_place` is given time for that.
    Sparing { overdue: Duration, patient_place: usize },
}

impl Persistence {
    /// How long the address at `place` is left alone, unless another fails. The first usually leads.
    pub fn head_start(self, place: usize) -> Duration {
        match self {
            Self::Eager { overdue } if place > 0 => overdue.min(ONE_TRY),
            Self::Sparing { .. } => SPARING_HEAD_START * place as u32,
            _ => Duration::ZERO,
        }
    }

    /// Before an address that has failed `failures` times is asked again, in a dial of this `age`.
    pub fn pause(self, failures: u32, age: Duration) -> Duration {
        let growth = GROWTH.saturating_pow(failures - 1);
        match self {
            Self::Wired => ASK_AGAIN_PAUSE.max(age.saturating_sub(ELECTION)),
            // A failover is over by then, and a relay that still refuses is more likely swamped.
            Self::Eager { .. } if age < SLOWEST_CONNECT => EAGER_PAUSE * growth,
            Self::Eager { .. } | Self::Sparing { .. } => SPARING_PAUSE * growth,
        }
    }

    /// A follower that refuses has kept the hello that came by datagram, and answers it if it is
    /// elected. So a sparing dial lasts this long, which costs nothing, and is not soon made again.
    pub fn wait_for_election(self) -> Duration {
        match self {
            Self::Wired | Self::Eager { .. } => Duration::ZERO,
            Self::Sparing { .. } => SPARING_PAUSE,
        }
    }

    pub fn route(self, place: usize) -> Route {
        match self {
            Self::Wired => Route::Wired,
            Self::Eager { overdue } if place == 0 => Route::Radio { overdue_after: overdue },
            _ => Route::Radio { overdue_after: Duration::MAX },
        }
    }

    /// An address that has not taken the connection by then counts as silent for the rest of the dial.
    pub fn connect_limit(self, place: usize) -> Duration {
        match self {
            Self::Sparing { overdue, patient_place } => {
                overdue.max(if place == patient_place { SLOWEST_CONNECT } else { ONE_TRY })
            }
            // Otherwise all that were begun in a jam would connect as it ends, and prolong it.
            Self::Eager { overdue } if place > 0 => overdue.max(SLOWEST_CONNECT),
            _ => Duration::MAX,
        }
    }
}
