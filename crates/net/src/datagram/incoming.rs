//! Putting the peer's stream back in order.

use bytes::BytesMut;

use super::WINDOW_BYTES;
use crate::CloseCause;

/// A window has ten full packets, so five gaps.
pub const MAX_STRETCHES: usize = 5;

#[derive(Default)]
pub struct Incoming {
    received: u64,
    /// What follows the first missing byte. Empty unless something is missing.
    early: Vec<Option<u8>>,
    end: Option<u64>,
}

impl Incoming {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn has_ended(&self) -> bool {
        self.end == Some(self.received)
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(&self.early[..])
    }

    /// Appends to `stream` all that is now in order. Tells whether any byte was new.
    pub fn add(
        &mut self,
        offset: u64,
        data: &[u8],
        is_last: bool,
        stream: &mut BytesMut,
    ) -> Result<bool, CloseCause> {
        let end = offset.checked_add(data.len() as u64).ok_or(CloseCause::Corrupt)?;
        if is_last {
            self.end.get_or_insert(end);
        }
        if data.is_empty() || end <= self.received {
            return Ok(false);
        }
        if end - self.received > WINDOW_BYTES as u64 {
            return Err(CloseCause::Corrupt);
        }
        let data = &data[self.received.saturating_sub(offset) as usize..];
        let start = offset.saturating_sub(self.received) as usize;
        if start == 0 && self.early.is_empty() {
            stream.extend_from_slice(data);
            self.received = end;
            return Ok(true);
        }
        self.early.resize(self.early.len().max(start + data.len()), None);
        let mut is_new = false;
        for (slot, &byte) in self.early[start..].iter_mut().zip(data) {
            is_new |= slot.replace(byte).is_none();
        }
        let ready = self.early.iter().take_while(|byte| byte.is_some()).count();
        stream.extend(self.early.drain(..ready).flatten());
        self.early.shrink_to_fit();
        self.received += ready as u64;
        Ok(is_new)
    }

    /// The first stretches that came early, counted from `received`.
    pub fn stretches(&self) -> Vec<(u16, u16)> {
        let mut end = 0;
        let runs = self.early.chunk_by(|a, b| a.is_some() == b.is_some()).filter_map(|run| {
            end += run.len() as u16;
            run[0].map(|_| (end - run.len() as u16, end))
        });
        runs.take(MAX_STRETCHES).collect()
    }
}
