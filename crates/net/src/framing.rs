//! The bytes of a link. A record is a Noise message behind its length. The payloads of successive
//! records form one stream, in which each frame stands behind its own length.

use bytes::{Buf, BufMut, BytesMut};
use tallyfern_wire::limits::PROTOCOL_VERSION;

use crate::CloseCause;
use crate::noise::PREAMBLE;

const RECORD_HEADER_BYTES: usize = size_of::<u16>();
const FRAME_HEADER_BYTES: usize = size_of::<u32>();

/// Records that are too short to be Noise messages, on links with keep-alives. They tell only a time,
/// which anybody on the path could change anyway.
pub const PING: &[u8] = &[0];
pub const PONG: &[u8] = &[1];
/// Likewise too short. The next record is a [shortcut](crate::shortcut)'s piece.
pub const PIECE: &[u8] = &[2];

/// What the first record in either direction is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Message1 = 1,
    Message2 = 2,
    WrongKey = 3,
    NotAdmitted = 4,
    Busy = 5,
    /// The peer learns the cause from the preamble.
    OtherVersion = 6,
    /// Each record holds what a datagram would.
    Pipe = 11,
    /// It has no record, and another opening follows. A dialler asks with it to be carried to the
    /// leader, and a follower says that it does so.
    Detour = 12,
    /// Between the ferries of one group.
    Tunnel = 13,
    /// A mate tries this server's public port. Its record is empty.
    Knock = 14,
}

impl Opening {
    pub fn start(self) -> Vec<u8> {
        [&PREAMBLE[..], &[self as u8]].concat()
    }

    /// Which of its openings a dialler seems to be sending.
    pub fn of_dialler(received: &[u8]) -> Self {
        let is_sent = |&it: &Self| received.get(PREAMBLE.len()) == Some(&(it as u8));
        [Self::Pipe, Self::Tunnel, Self::Knock].into_iter().find(is_sent).unwrap_or(Self::Message1)
    }

    /// Takes this opening's Noise message, once all of it has arrived.
    pub fn take(self, received: &mut BytesMut) -> Result<Option<BytesMut>, CloseCause> {
        let Some((&[first, second, version, kind], rest)) = received.split_first_chunk() else {
            return Ok(None);
        };
        if [first, second] != PREAMBLE[..2] {
            return Err(CloseCause::Corrupt);
        }
        if version != PROTOCOL_VERSION {
            return Err(CloseCause::VersionMismatch { ours: PROTOCOL_VERSION, theirs: version });
        }
        if kind != self as u8 {
            return Err(Self::refusal(kind));
        }
        if whole_record_bytes(rest).is_none() {
            return Ok(None);
        }
        received.advance(PREAMBLE.len() + 1);
        Ok(take_record(received))
    }

    fn refusal(kind: u8) -> CloseCause {
        match kind {
            _ if kind == Self::WrongKey as u8 => CloseCause::WrongKey,
            _ if kind == Self::NotAdmitted as u8 => CloseCause::NotAdmitted,
            _ if kind == Self::Busy as u8 => CloseCause::Busy,
            _ => CloseCause::Corrupt,
        }
    }
}

/// Appends the record whose Noise message, of exactly `message_bytes`, is made by `seal`.
pub fn put_record(
    out: &mut Vec<u8>,
    message_bytes: usize,
    seal: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> Result<(), snow::Error> {
    out.reserve(RECORD_HEADER_BYTES + message_bytes);
    out.put_u16(u16::try_from(message_bytes).map_err(|_| snow::Error::Input)?);
    let start = out.len();
    out.resize(start + message_bytes, 0);
    seal(&mut out[start..]).map(drop)
}

pub fn put_datagram(out: &mut Vec<u8>, datagram: &[u8]) {
    out.put_u16(datagram.len().try_into().expect("a datagram is short"));
    out.put_slice(datagram);
}

pub fn take_record(received: &mut BytesMut) -> Option<BytesMut> {
    let message_bytes = whole_record_bytes(received)?;
    received.advance(RECORD_HEADER_BYTES);
    Some(take_front(received, message_bytes))
}

fn whole_record_bytes(received: &[u8]) -> Option<usize> {
    let (header, rest) = received.split_first_chunk()?;
    Some(usize::from(u16::from_be_bytes(*header))).filter(|&bytes| bytes <= rest.len())
}

/// Appends the payload that `open` finds in a Noise message, or nothing if that is not authentic.
pub fn put_payload(
    stream: &mut BytesMut,
    message: &[u8],
    open: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
) -> Result<(), CloseCause> {
    let start = stream.len();
    stream.resize(start + message.len(), 0);
    let opened = open(message, &mut stream[start..]);
    stream.truncate(start + opened.as_ref().unwrap_or(&0));
    opened.map(drop).map_err(|_| CloseCause::Corrupt)
}

pub fn put_frame(
    stream: &mut BytesMut,
    frame: &[u8],
    limit_bytes: usize,
) -> Result<(), CloseCause> {
    let header = u32::try_from(frame.len()).ok().filter(|_| frame.len() <= limit_bytes);
    let header = header.ok_or(CloseCause::FrameTooLarge { bytes: frame.len(), limit_bytes })?;
    stream.reserve(FRAME_HEADER_BYTES + frame.len());
    stream.put_u32(header);
    stream.put_slice(frame);
    Ok(())
}

pub fn has_whole_frame(stream: &[u8]) -> bool {
    stream
        .split_first_chunk()
        .is_some_and(|(it, rest)| u32::from_be_bytes(*it) as usize <= rest.len())
}

pub fn take_frame(
    stream: &mut BytesMut,
    limit_bytes: usize,
) -> Result<Option<Vec<u8>>, CloseCause> {
    let Some((header, rest)) = stream.split_first_chunk() else { return Ok(None) };
    let bytes = u32::from_be_bytes(*header) as usize;
    if bytes > limit_bytes {
        return Err(CloseCause::FrameTooLarge { bytes, limit_bytes });
    }
    let Some(frame) = rest.get(..bytes).map(<[u8]>::to_vec) else { return Ok(None) };
    stream.advance(FRAME_HEADER_BYTES + bytes);
    Ok(Some(frame))
}

/// Takes up to `max_bytes`. The allocation leaves with the last byte, so an idle connection has none.
pub fn take_front(buffer: &mut BytesMut, max_bytes: usize) -> BytesMut {
    if buffer.len() <= max_bytes { std::mem::take(buffer) } else { buffer.split_to(max_bytes) }
}
