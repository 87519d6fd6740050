//! Putting the peer's stream together from datagrams and pieces, and owing answers for them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::Instant;

use super::packet::{Head, Kind};
use crate::CloseCause;
use crate::timers::beat_before;

/// No datagram goes further than this past what has been acknowledged.
pub const WINDOW_BYTES: usize = 64 << 10;
/// An answer waits up to this long for a flight to ride on. It adds to the time that a loss takes.
/// Much longer, and one lost keep-alive would make its link seem silent.
pub const ANSWER_DELAY: Duration = Duration::from_millis(200);
/// Links share the wake-ups for answers that have found no flight.
const ANSWER_BEAT: Duration = Duration::from_millis(40);
const MAX_EARLY_DATAGRAMS: usize = 128;

#[derive(Default)]
pub struct Receiver {
    received: u64,
    heard: u64,
    /// By offset.
    early: BTreeMap<u64, Vec<u8>>,
    /// What the last answer said of `received`.
    answered: u64,
    owed_since: Option<Instant>,
    is_probed: bool,
    has_new_gap: bool,
}

impl Receiver {
    /// Tells whether it is the latest so far.
    pub fn take_datagram(
        &mut self,
        (number, head): (u64, &Head),
        data: &[u8],
        stream: &mut BytesMut,
        now: Instant,
    ) -> bool {
        let (is_latest, before) = (number > self.heard, self.received);
        self.heard = self.heard.max(number);
        if head.kind == Kind::Probe {
            self.is_probed |= is_latest;
        } else if head.offset <= self.received {
            self.append(head.offset, data, stream);
            self.take_early(stream);
        } else if self.may_keep_early(head.offset, data) {
            self.has_new_gap |= self.early.insert(head.offset, data.to_vec()).is_none();
        }
        if head.kind != Kind::Plain && (is_latest || self.received > before) {
            self.owed_since.get_or_insert(now);
        }
        is_latest
    }

    fn may_keep_early(&self, offset: u64, data: &[u8]) -> bool {
        offset - self.received <= WINDOW_BYTES as u64
            && self.early.len() < MAX_EARLY_DATAGRAMS
            && self.early_bytes() + data.len() <= WINDOW_BYTES
    }

    /// A piece begins with all that may be missing, so it is never early.
    pub fn take_piece(
        &mut self,
        head: &Head,
        data: &[u8],
        stream: &mut BytesMut,
        now: Instant,
    ) -> Result<(), CloseCause> {
        if head.offset > self.received || head.kind == Kind::Probe {
            return Err(CloseCause::Corrupt);
        }
        self.append(head.offset, data, stream);
        self.take_early(stream);
        if head.kind == Kind::Awaited {
            self.owed_since.get_or_insert(now);
        }
        Ok(())
    }

    /// For bytes that are in `stream` already.
    pub fn count(&mut self, bytes: usize, stream: &mut BytesMut) {
        self.received += bytes as u64;
        self.take_early(stream);
    }

    fn append(&mut self, offset: u64, data: &[u8], stream: &mut BytesMut) {
        let known = usize::try_from(self.received - offset).unwrap_or(usize::MAX);
        let new = data.get(known..).unwrap_or_default();
        stream.extend_from_slice(new);
        self.received += new.len() as u64;
    }

    fn take_early(&mut self, stream: &mut BytesMut) {
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (offset, data) = first.remove_entry();
            self.append(offset, &data, stream);
        }
    }

    pub fn early_bytes(&self) -> usize {
        self.early.values().map(Vec::len).sum()
    }

    pub fn answer_due(&self, epoch: Instant) -> Option<Instant> {
        let is_urgent = self.is_probed
            || (self.has_new_gap && !self.early.is_empty())
            || self.received - self.answered >= WINDOW_BYTES as u64 / 4;
        let since = self.owed_since?;
        Some(if is_urgent { since } else { beat_before(epoch, ANSWER_BEAT, since + ANSWER_DELAY) })
    }

    pub fn head(&self, kind: Kind, offset: u64, now: Instant) -> Head {
        let held = self.owed_since.map_or(Duration::ZERO, |since| now - since);
        Head {
            kind,
            offset,
            received: self.received,
            heard: self.heard,
            held_ms: held.as_millis().try_into().unwrap_or(u16::MAX),
            has_gap: !self.early.is_empty(),
        }
    }

    /// A packet has left that is no probe.
    pub fn on_answered(&mut self) {
        (self.answered, self.owed_since) = (self.received, None);
        (self.is_probed, self.has_new_gap) = (false, false);
    }
}
