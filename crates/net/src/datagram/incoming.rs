//! Putting the peer's stream back in order.

use std::collections::BTreeMap;

use bytes::BytesMut;

use super::MAX_WINDOW_BYTES;
use crate::CloseCause;

pub const MAX_STRETCHES: usize = 32;
/// The largest window in small packets. Past it, a packet that leaves a gap counts as lost.
const MAX_PIECES: usize = 1200;

#[derive(Default)]
pub struct Incoming {
    received: u64,
    /// What follows a missing byte, by offset. No two overlap.
    early: BTreeMap<u64, Vec<u8>>,
    early_bytes: usize,
    /// The first runs of those, counted from `received`.
    stretches: Vec<(u32, u32)>,
    end: Option<u64>,
}

impl Incoming {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn stretches(&self) -> &[(u32, u32)] {
        &self.stretches
    }

    pub fn has_ended(&self) -> bool {
        self.end == Some(self.received)
    }

    pub fn held_bytes(&self) -> usize {
        self.early_bytes + self.early.len() * size_of::<(u64, Vec<u8>)>()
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
        if end - self.received > MAX_WINDOW_BYTES as u64 {
            return Err(CloseCause::Corrupt);
        }
        let is_new = offset <= self.received || self.keep_early(offset, data);
        self.append(offset, data, stream);
        while let Some(next) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (offset, data) = next.remove_entry();
            self.early_bytes -= data.len();
            self.append(offset, &data, stream);
        }
        if is_new {
            self.stretches = self.find_stretches();
        }
        Ok(is_new)
    }

    fn append(&mut self, offset: u64, data: &[u8], stream: &mut BytesMut) {
        let known_bytes = self.received.checked_sub(offset);
        let new = known_bytes.and_then(|known| data.get(known as usize..)).unwrap_or_default();
        stream.extend_from_slice(new);
        self.received += new.len() as u64;
    }

    /// Tells whether any byte was new.
    fn keep_early(&mut self, offset: u64, data: &[u8]) -> bool {
        let (end, before_bytes) = (offset + data.len() as u64, self.early_bytes);
        let end_of = |(start, piece): (&u64, &Vec<u8>)| start + piece.len() as u64;
        let mut at = self.early.range(..offset).next_back().map_or(offset, end_of).max(offset);
        while at < end && self.early.len() < MAX_PIECES {
            let next = self.early.range(at..end).next();
            let (gap_end, after) = next.map_or((end, end), |next| (*next.0, end_of(next)));
            if at < gap_end {
                let new = &data[(at - offset) as usize..(gap_end - offset) as usize];
                self.early.insert(at, new.to_vec());
                self.early_bytes += new.len();
            }
            at = after;
        }
        self.early_bytes > before_bytes
    }

    fn find_stretches(&self) -> Vec<(u32, u32)> {
        let mut stretches: Vec<(u32, u32)> = Vec::new();
        for (offset, piece) in &self.early {
            let start = (offset - self.received) as u32;
            let is_full = stretches.len() == MAX_STRETCHES;
            match stretches.last_mut() {
                Some((_, end)) if *end == start => *end += piece.len() as u32,
                _ if is_full => break,
                _ => stretches.push((start, start + piece.len() as u32)),
            }
        }
        stretches
    }
}
