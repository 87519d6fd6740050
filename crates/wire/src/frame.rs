//! A frame is a run of encoded messages, so that all that one turn says travels together.

use serde::{Serialize, de::DeserializeOwned};

use crate::codec::{self, DecodeError};
use crate::limits::{MAX_FRAME_MESSAGES, SMALL_FRAME_BYTES};

/// A frame takes no further message once it is this long, so that a slow link still shows progress.
const FULL_FRAME_BYTES: usize = 8192;

/// Packs messages into as few frames as the limits allow.
#[derive(Debug, Default)]
pub struct Frames {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    open_messages: usize,
    are_small: bool,
}

impl Frames {
    /// For a phone, which tells from them how fast its link is, and that it lives.
    pub fn small() -> Self {
        Self { are_small: true, ..Self::default() }
    }

    pub fn push<T: Serialize>(&mut self, message: &T) {
        self.open = codec::append(message, std::mem::take(&mut self.open));
        self.open_messages += 1;
        let full_bytes = if self.are_small { SMALL_FRAME_BYTES } else { FULL_FRAME_BYTES };
        if self.open.len() >= full_bytes || self.open_messages == MAX_FRAME_MESSAGES {
            self.end_frame();
        }
    }

    /// A frame is read only once it is whole, so what has been pushed then waits for nothing later.
    pub fn end_frame(&mut self) {
        if std::mem::take(&mut self.open_messages) > 0 {
            self.full.push(std::mem::take(&mut self.open));
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let (full, open) = (std::mem::take(&mut self.full), std::mem::take(&mut self.open));
        self.open_messages = 0;
        full.into_iter().chain((!open.is_empty()).then_some(open))
    }
}

pub fn messages<T: DeserializeOwned>(mut frame: &[u8]) -> Result<Vec<T>, DecodeError> {
    let mut messages = Vec::new();
    while !frame.is_empty() {
        if messages.len() == MAX_FRAME_MESSAGES {
            return Err(DecodeError::TooMany(MAX_FRAME_MESSAGES));
        }
        let (message, rest) = postcard::take_from_bytes(frame)?;
        messages.push(message);
        frame = rest;
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_messages_comes_back_in_order_from_frames_within_the_limit() {
        let mut frames = Frames::default();
        (0..10_000u32).for_each(|number| frames.push(&number));
        let read = frames.take().flat_map(|frame| messages::<u32>(&frame).unwrap());
        assert!(read.eq(0..10_000));
        let crowded = vec![0; MAX_FRAME_MESSAGES + 1];
        assert_eq!(messages::<u8>(&crowded), Err(DecodeError::TooMany(MAX_FRAME_MESSAGES)));
    }
}
