//! Handing a peer's frames to the owner, within the memory and the pace that it is allowed.

use std::sync::Arc;

use bytes::BytesMut;

use crate::budget::Share;
use crate::connection::Connection;
use crate::framing::take_frame;
use crate::pace::{FRAME_COST_BYTES, Pace};
use crate::{CloseCause, Event};

pub struct Delivery<'a> {
    connection: &'a Connection,
    share: Share,
    pace: Pace,
    /// Since the last `trim`.
    had_frames: bool,
}

impl<'a> Delivery<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        let outbox = &connection.outbox;
        let share = Share::new(outbox.budget.clone(), Arc::downgrade(outbox));
        let is_accepted = outbox.budget.is_some();
        let bytes_per_s =
            if is_accepted { outbox.limits.max_read_bytes_per_s() } else { usize::MAX };
        Self { connection, share, pace: Pace::new(bytes_per_s), had_frames: false }
    }

    /// Takes each whole frame out of `stream`.
    pub async fn hand_over(&mut self, stream: &mut BytesMut) -> Result<(), CloseCause> {
        let Connection { id, outbox, switchboard } = self.connection;
        while let Some(bytes) = take_frame(stream, outbox.limits.max_frame_bytes)? {
            switchboard.report(Event::Frame { connection: *id, bytes }).await;
            self.pace(FRAME_COST_BYTES).await;
            self.had_frames = true;
        }
        Ok(())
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

    pub async fn pace(&mut self, bytes: usize) {
        self.pace.spend(bytes).await;
    }
}
