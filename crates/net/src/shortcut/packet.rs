//! A stretch of the stream behind a head, sealed as a datagram or as a *piece* for TCP.

use serde::{Deserialize, Serialize};
use snow::{HandshakeState, StatelessTransportState};

use crate::CloseCause;
use crate::datagram::Id;
use crate::framing::{PIECE, put_datagram, put_record};
use crate::noise::{MAX_MESSAGE_BYTES, PREAMBLE, TAG_BYTES};

/// The number goes on from those of phones' datagrams.
const START: [u8; 4] = [PREAMBLE[0], PREAMBLE[1], PREAMBLE[2], 25];
/// It fits a jumbo frame. A link uses no more than its TCP segments have.
pub const MAX_DATAGRAM_BYTES: usize = 8192;
const MAX_HEAD_BYTES: usize = 35;
const CLEAR_BYTES: usize = START.len() + size_of::<Id>() + size_of::<u64>();
pub const OVERHEAD_BYTES: usize = CLEAR_BYTES + MAX_HEAD_BYTES + TAG_BYTES;
pub const MAX_PIECE_BYTES: usize = MAX_MESSAGE_BYTES - TAG_BYTES - MAX_HEAD_BYTES;
/// Plain records, pieces and datagrams each have nonces of their own, so none can pass for another.
const PIECE_NONCES: u64 = 1 << 62;
const DATAGRAM_NONCES: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub kind: Kind,
    /// Of the bytes that follow.
    pub offset: u64,
    /// All of the peer's stream before this offset has come.
    pub received: u64,
    /// The highest number of a datagram that has come.
    pub heard: u64,
    /// How long that news has waited for this packet.
    pub held_ms: u16,
    /// Bytes have come that lie past `received`.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It needs no answer.
    Plain,
    Awaited,
    /// Its bytes only fill a datagram. It is answered at once.
    Probe,
}

/// Both ends name a link's datagrams by this.
pub fn id_of(handshake: &HandshakeState) -> Id {
    *handshake.get_handshake_hash().first_chunk().expect("a hash is longer")
}

pub fn id_in(datagram: &[u8]) -> Option<Id> {
    datagram.strip_prefix(&START)?.first_chunk().copied()
}

pub fn read(packet: &[u8]) -> Result<(Head, &[u8]), CloseCause> {
    postcard::take_from_bytes(packet).map_err(|_| CloseCause::Corrupt)
}

fn write(head: Head, data: &[u8]) -> Vec<u8> {
    let mut room = [0; MAX_HEAD_BYTES];
    [&*postcard::to_slice(&head, &mut room).expect("a head fits"), data].concat()
}

pub fn seal_datagram(
    ciphers: &StatelessTransportState,
    id: Id,
    (number, head): (u64, Head),
    data: &[u8],
) -> Vec<u8> {
    let packet = write(head, data);
    let mut datagram = vec![0; CLEAR_BYTES + packet.len() + TAG_BYTES];
    let (clear, sealed) = datagram.split_at_mut(CLEAR_BYTES);
    let (start, rest) = clear.split_at_mut(START.len());
    start.copy_from_slice(&START);
    rest.copy_from_slice([id, number.to_be_bytes()].as_flattened());
    ciphers.write_message(DATAGRAM_NONCES | number, &packet, sealed).expect("a packet is short");
    datagram
}

/// Gives its number too.
pub fn open_datagram(ciphers: &StatelessTransportState, datagram: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (clear, sealed) = datagram.split_at_checked(CLEAR_BYTES)?;
    let number = Some(u64::from_be_bytes(*clear.last_chunk()?)).filter(|&it| it < PIECE_NONCES)?;
    Some((number, open(ciphers, DATAGRAM_NONCES | number, sealed)?))
}

pub fn put_piece(
    out: &mut Vec<u8>,
    (ciphers, nonce): (&StatelessTransportState, u64),
    head: Head,
    data: &[u8],
) {
    let packet = write(head, data);
    put_datagram(out, PIECE);
    put_record(out, packet.len() + TAG_BYTES, |out| {
        ciphers.write_message(PIECE_NONCES | nonce, &packet, out)
    })
    .expect("a piece fits a record");
}

pub fn open_piece(
    ciphers: &StatelessTransportState,
    nonce: u64,
    record: &[u8],
) -> Result<Vec<u8>, CloseCause> {
    open(ciphers, PIECE_NONCES | nonce, record).ok_or(CloseCause::Corrupt)
}

fn open(ciphers: &StatelessTransportState, nonce: u64, sealed: &[u8]) -> Option<Vec<u8>> {
    let mut packet = vec![0; sealed.len().checked_sub(TAG_BYTES)?];
    ciphers.read_message(nonce, sealed, &mut packet).ok().map(|_| packet)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_head_fits() {
        let (offset, received, heard) = (u64::MAX, u64::MAX, u64::MAX);
        let (kind, held_ms) = (Kind::Probe, u16::MAX);
        let head = Head { kind, offset, received, heard, held_ms, has_gap: true };
        assert_eq!(read(&write(head, b"data")), Ok((head, &b"data"[..])));
    }
}
