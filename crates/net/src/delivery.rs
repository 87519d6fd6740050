//! Handing a peer's frames to the owner, within the memory and the pace that it is allowed.

use std::sync::Arc;

use bytes::BytesMut;
use tokio::time::Instant;

use crate::CloseCause;
use crate::budget::Share;
use crate::connection::Connection;
use crate::framing::take_frame;
use crate::pace::{FRAME_COST_BYTES, Pace};

pub struct Delivery {
    share: Share,
    pace: Pace,
    /// Since the last `trim`.
    had_frames: bool,
}

impl Delivery {
    pub fn new(connection: &Connection) -> Self {
        let outbox = &connection.outbox;
        let share = Share::new(outbox.budget.clone(), Arc::downgrade(outbox));
        let is_accepted = outbox.budget.is_some();
        let bytes_per_s =
            if is_accepted { outbox.limits.max_read_bytes_per_s() } else { usize::MAX };
        Self { share, pace: Pace::new(bytes_per_s), had_frames: false }
    }

    pub fn next_frame(
        &mut self,
        connection: &Connection,
        stream: &mut BytesMut,
    ) -> Result<Option<Vec<u8>>, CloseCause> {
        let Some(bytes) = take_frame(stream, connection.outbox.limits.max_frame_bytes)? else {
            return Ok(None);
        };
        self.spend(FRAME_COST_BYTES, Instant::now());
        self.had_frames = true;
        Ok(Some(bytes))
    }

    /// One byte left over must not keep the room of all that came before it.
    pub fn trim(&mut self, stream: &mut BytesMut) {
        if std::mem::take(&mut self.had_frames) || stream.is_empty() {
            *stream = BytesMut::from(&stream[..]);
        }
    }

    /// Counts the connection's buffers against its listener's budget.
    pub fn hold(&mut self, bytes: usize) {
        self.share.set(bytes).cut_off();
    }

    pub fn spend(&mut self, bytes: usize, now: Instant) {
        self.pace.spend(bytes, now);
    }

    pub fn rests_until(&self, now: Instant) -> Option<Instant> {
        self.pace.rests_until(now)
    }
}
