//! Answering an idle caller's pings without the owner, which may be busy and has nothing to add.

use std::time::Duration;

pub struct Reflex {
    pub ping: Vec<u8>,
    pub pong: Vec<u8>,
    /// A caller that has sent another frame within this time may be waiting for the owner, and must
    /// find out if that has hung.
    pub idle_after: Duration,
}

/// When a caller last sent more than a ping.
#[derive(Clone, Copy, Default)]
pub struct LastTalk(Option<Duration>);

impl Reflex {
    /// `None` if the frame is for the owner. `now` counts from any fixed moment.
    pub fn answer(&self, frame: &[u8], last: &mut LastTalk, now: Duration) -> Option<&[u8]> {
        if frame != self.ping {
            last.0 = Some(now);
            return None;
        }
        (*last.0.get_or_insert(now) + self.idle_after <= now).then_some(&self.pong)
    }
}
