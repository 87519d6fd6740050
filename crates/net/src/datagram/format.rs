//! What a datagram holds. A pipe carries the same, one to a record.

use bytes::BufMut;
use serde::{Deserialize, Serialize};

use crate::noise::{MESSAGE_1_OVERHEAD_BYTES, MESSAGE_2_OVERHEAD_BYTES, PREAMBLE, TAG_BYTES};

/// Names a connection, or is a token that was left with a follower.
pub type Id = [u8; 8];
pub type Challenge = [u8; 8];
/// Noise message 2, with no payload.
pub type Message2 = [u8; MESSAGE_2_OVERHEAD_BYTES];

const HEADER_BYTES: usize = PREAMBLE.len() + 1;
// The numbers go on from those of `Opening`.
const HELLO: u8 = 13;
const WELCOME: u8 = 14;
const SEALED: u8 = 15;
const PIECE: u8 = 20;
// A hello's bits.
const IS_CLEAN: u8 = 1;
const HAS_PIECES: u8 = 2;
const HAS_ANNEX: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram<'a> {
    Notice(Notice, Id),
    Hello(Hello<'a>),
    Sealed(Sealed<'a>),
    Piece(Piece<'a>),
}

/// Not authenticated, like a TCP reset. Only someone who has seen the id can forge one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// Keep this token, and send a `Receipt`.
    Enlist = 7,
    Renew = 8,
    Receipt = 9,
    TakenOver = 10,
    /// The sender has no such connection any more.
    Gone = 12,
    /// As `Renew`, and the connection is in use just now.
    Busy = 16,
    /// The hello waits for its handshake behind many others.
    Heard = 17,
    /// As `Renew`, from a server. Many phones wait for its link, so it hears of a takeover first.
    Server = 24,
}

/// Only `message` is authenticated. The rest only times and directs the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello<'a> {
    /// As in a [`Packet`].
    pub stamp: u16,
    pub round_trip_ms: u16,
    /// Comes back with the answer, and tells the dialler which of its addresses that is from.
    pub mark: u8,
    /// The dialler's link has long lost no packet.
    pub is_clean: bool,
    /// As in a [`Packet`], but of the dialler's last connections.
    pub kbit_s: u16,
    /// Noise message 1.
    pub message: &'a [u8],
    pub tail: Tail<'a>,
}

/// What follows the message in one sending of a hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tail<'a> {
    Padding(usize),
    /// The same, and the pieces of a long hello are just behind.
    PaddingAndPieces(usize),
    /// All of a long hello, sealed.
    Annex(&'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sealed<'a> {
    pub id: Id,
    /// The hello's mark and the end of the handshake, until the listener has heard the dialler. So
    /// any one packet that arrives can be opened.
    pub welcome: Option<(u8, &'a Message2)>,
    /// The nonce.
    pub number: u32,
    /// A [`Packet`], as a Noise transport message.
    pub message: &'a [u8],
}

/// A part of a long hello, which is sealed as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub id: Id,
    /// The one after the last is the spare.
    pub place: u8,
    pub whole_bytes: u16,
    pub bytes: &'a [u8],
}

/// A piece of the stream, and what the sender has of the other one. Times are milliseconds, and wrap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet {
    /// The sender's clock.
    pub stamp: u16,
    /// The peer's latest stamp, plus the time since it came.
    pub echo: Option<u16>,
    /// All before this offset has arrived.
    pub received: u64,
    /// So have these stretches, counted from there.
    pub early: Vec<(u32, u32)>,
    /// Sent only to an address that has yet to return it as `proof`.
    pub challenge: Option<Challenge>,
    pub proof: Option<Challenge>,
    pub kind: Kind,
    /// The sender has more than it may send, so it should be acknowledged at once.
    pub is_held_up: bool,
    pub wants_pipe: bool,
    /// How fast the peer's trains of packets arrive. 0 if none has.
    pub kbit_s: u16,
    /// The stream ends with this piece.
    pub is_last: bool,
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    Plain,
    /// It follows its original unasked, so it needs no answer if that arrived.
    Copy,
    /// Sealed in, so that nobody can open a pipe with a datagram that they have overheard.
    Piped,
    /// A pong that is the first to acknowledge its ping. If it is lost the ping comes again, so it
    /// needs no answer.
    Reply,
    /// A first sending that gets no copy, as the listener's callers lose next to nothing. Its answer
    /// may take its time. A listener sends one only if the hello allows it, and a dialler only after one.
    Lone,
}

impl Notice {
    pub fn datagram(self, id: Id) -> Vec<u8> {
        Datagram::Notice(self, id).to_bytes()
    }
}

impl Hello<'_> {
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 10;

    /// The start of the dialler's ephemeral key, so a replay cannot name another connection.
    pub fn id(&self) -> Id {
        *self.message.first_chunk().expect("message 1 starts with a key")
    }

    pub fn bytes(&self) -> usize {
        let tail_bytes = match self.tail {
            Tail::Padding(bytes) | Tail::PaddingAndPieces(bytes) => bytes,
            Tail::Annex(sealed) => sealed.len(),
        };
        Self::OVERHEAD_BYTES + self.message.len() + tail_bytes
    }
}

impl Sealed<'_> {
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<Id>() + size_of::<u32>() + TAG_BYTES;
    pub const WELCOME_BYTES: usize = 1 + size_of::<Message2>();
}

impl Piece<'_> {
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<Id>() + 3;
}

impl<'a> Datagram<'a> {
    pub fn id(&self) -> Id {
        match self {
            Self::Notice(_, id) | Self::Sealed(Sealed { id, .. }) => *id,
            Self::Piece(piece) => piece.id,
            Self::Hello(hello) => hello.id(),
        }
    }

    pub fn read(bytes: &'a [u8]) -> Option<Self> {
        let (&kind, rest) = bytes.strip_prefix(&PREAMBLE)?.split_first()?;
        if kind == HELLO {
            let (&[a, b, c, d, mark, bits, e, f, g, h], rest) = rest.split_first_chunk()?;
            let [stamp, round_trip_ms, kbit_s, length] =
                [[a, b], [c, d], [e, f], [g, h]].map(u16::from_be_bytes);
            let (message, rest) = rest.split_at_checked(length.into())?;
            let tail = match bits & !IS_CLEAN {
                HAS_PIECES => Tail::PaddingAndPieces(rest.len()),
                HAS_ANNEX => Tail::Annex(rest),
                _ => Tail::Padding(rest.len()),
            };
            let is_clean = bits & IS_CLEAN != 0;
            let hello = Hello { stamp, round_trip_ms, mark, is_clean, kbit_s, message, tail };
            return (message.len() >= MESSAGE_1_OVERHEAD_BYTES).then_some(Self::Hello(hello));
        }
        let (&id, rest) = rest.split_first_chunk()?;
        let (welcome, rest) = match kind {
            PIECE => {
                let (&[place, a, b], bytes) = rest.split_first_chunk()?;
                let whole_bytes = u16::from_be_bytes([a, b]);
                return Some(Self::Piece(Piece { id, place, whole_bytes, bytes }));
            }
            SEALED => (None, rest),
            WELCOME => {
                let (&mark, rest) = rest.split_first()?;
                let (message_2, rest) = rest.split_first_chunk()?;
                (Some((mark, message_2)), rest)
            }
            _ => {
                use Notice::{Busy, Enlist, Gone, Heard, Receipt, Renew, Server, TakenOver};
                let mut notices =
                    [Enlist, Renew, Receipt, TakenOver, Gone, Busy, Heard, Server].into_iter();
                let notice = notices.find(|&notice| notice as u8 == kind)?;
                return rest.is_empty().then_some(Self::Notice(notice, id));
            }
        };
        let (&number, message) = rest.split_first_chunk()?;
        Some(Self::Sealed(Sealed { id, welcome, number: u32::from_be_bytes(number), message }))
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = PREAMBLE.to_vec();
        match *self {
            Self::Notice(notice, id) => {
                out.put_u8(notice as u8);
                out.put_slice(&id);
            }
            Self::Hello(hello) => {
                let Hello { stamp, round_trip_ms, mark, is_clean, kbit_s, message, tail } = hello;
                let (bit, annex) = match tail {
                    Tail::Padding(_) => (0, &[][..]),
                    Tail::PaddingAndPieces(_) => (HAS_PIECES, &[][..]),
                    Tail::Annex(sealed) => (HAS_ANNEX, sealed),
                };
                out.reserve(hello.bytes());
                out.put_u8(HELLO);
                out.put_u16(stamp);
                out.put_u16(round_trip_ms);
                out.put_u8(mark);
                out.put_u8(if is_clean { bit | IS_CLEAN } else { bit });
                out.put_u16(kbit_s);
                out.put_u16(message.len().try_into().expect("a Noise message is short"));
                out.put_slice(message);
                out.put_slice(annex);
                out.resize(hello.bytes(), 0);
            }
            Self::Piece(Piece { id, place, whole_bytes, bytes }) => {
                out.put_u8(PIECE);
                out.put_slice(&id);
                out.put_u8(place);
                out.put_u16(whole_bytes);
                out.put_slice(bytes);
            }
            Self::Sealed(Sealed { id, welcome, number, message }) => {
                out.reserve(Sealed::OVERHEAD_BYTES + Sealed::WELCOME_BYTES + message.len());
                out.put_u8(if welcome.is_some() { WELCOME } else { SEALED });
                out.put_slice(&id);
                if let Some((mark, message_2)) = welcome {
                    out.put_u8(mark);
                    out.put_slice(message_2);
                }
                out.put_u32(number);
                out.put_slice(message);
            }
        }
        out
    }
}
