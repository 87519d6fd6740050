//! A frame is a run of encoded messages, so that all that one turn says travels together.
//!
//! The messages of one version of the protocol never change, and so need no length. One that a
//! later release adds to it is *wrapped*: it stands behind a mark and its length, so that a reader
//! can skip it, or its further fields.

use serde::{Serialize, de::DeserializeOwned};

use crate::codec::{self, DecodeError};
use crate::limits::{MAX_FRAME_MESSAGES, MAX_PHONE_FRAME_BYTES, SMALL_FRAME_BYTES};

/// A frame takes no further message once it is this long, so that a slow link still shows progress.
const FULL_FRAME_BYTES: usize = 8192;
/// Unless its messages belong together. It leaves room for the longest message of a phone's.
const FULL_BATCH_BYTES: usize = MAX_PHONE_FRAME_BYTES / 4 * 3;
const USUAL_FRAME_BYTES: usize = 1024;

/// Every bare message starts with an integer in its shortest form, and this is a longer form of 0.
const WRAPPED: [u8; 2] = [0x80, 0];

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
        self.push_within(message, if self.are_small { SMALL_FRAME_BYTES } else { FULL_FRAME_BYTES })
    }

    /// For a message that the reader should have together with the next.
    pub fn push_in_batch<T: Serialize>(&mut self, message: &T) {
        self.push_within(message, FULL_BATCH_BYTES)
    }

    fn push_within<T: Serialize>(&mut self, message: &T, full_bytes: usize) {
        if self.open.is_empty() {
            self.open.reserve(USUAL_FRAME_BYTES);
        }
        self.open = codec::append(message, std::mem::take(&mut self.open));
        self.open_messages += 1;
        if self.open.len() >= full_bytes || self.open_messages == MAX_FRAME_MESSAGES {
            self.end_frame();
        }
    }

    /// For a message of an optional feature.
    pub fn push_wrapped<T: Serialize>(&mut self, message: &T) {
        self.push(&(WRAPPED, serde_bytes::Bytes::new(&codec::encode(message))));
    }

    /// A frame is read only once it is whole, so what has been pushed then waits for nothing later.
    pub fn end_frame(&mut self) {
        if std::mem::take(&mut self.open_messages) > 0 {
            self.full.push(std::mem::take(&mut self.open));
        }
    }

    pub fn has_full_frame(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn take(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let (full, open) = (std::mem::take(&mut self.full), std::mem::take(&mut self.open));
        self.open_messages = 0;
        full.into_iter().chain((!open.is_empty()).then_some(open))
    }
}

/// All but the wrapped messages that this release cannot read.
pub fn messages<T: DeserializeOwned>(mut frame: &[u8]) -> Result<Vec<T>, DecodeError> {
    let (mut messages, mut count) = (Vec::new(), 0);
    while !frame.is_empty() {
        if count == MAX_FRAME_MESSAGES {
            return Err(DecodeError::TooMany(MAX_FRAME_MESSAGES));
        }
        let (message, rest) = take_message(frame)?;
        messages.extend(message);
        (frame, count) = (rest, count + 1);
    }
    Ok(messages)
}

/// For links with one message to a frame. Whatever follows it is a later release's.
pub fn only_message<T: DeserializeOwned>(frame: &[u8]) -> Result<Option<T>, DecodeError> {
    Ok(take_message(frame)?.0)
}

fn take_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<(Option<T>, &[u8]), DecodeError> {
    let Some(wrapped) = bytes.strip_prefix(&WRAPPED) else {
        let (message, rest) = postcard::take_from_bytes(bytes)?;
        return Ok((Some(message), rest));
    };
    let (body, rest) = postcard::take_from_bytes::<&[u8]>(wrapped)?;
    Ok((codec::decode_padded(body).ok(), rest))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::ToRelay;

    #[test]
    fn later_messages_and_fields_are_skipped_and_count_towards_the_limit() {
        let (mut frames, unknown) = (Frames::default(), (999_u32, "of a later release"));
        frames.push_wrapped(&unknown);
        frames.push_wrapped(&(ToRelay::Refuse(7), "a further field"));
        frames.push(&ToRelay::Ready);
        let frame = frames.take().next().unwrap();
        assert_eq!(messages(&frame), Ok(vec![ToRelay::Refuse(7), ToRelay::Ready]));
        assert_eq!(only_message::<ToRelay>(&frame), Ok(None));
        assert!(messages::<ToRelay>(&frame[..9]).is_err(), "it is cut short");
        assert!(messages::<ToRelay>(&codec::encode(&unknown)).is_err(), "it is bare");
        let crowded = [0x80, 0, 0].repeat(MAX_FRAME_MESSAGES + 1);
        assert_eq!(messages::<ToRelay>(&crowded), Err(DecodeError::TooMany(MAX_FRAME_MESSAGES)));
    }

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
