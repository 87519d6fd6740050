//! A hello that is too long for one datagram goes in pieces, just ahead of a short one.
//!
//! The listener's owner gets the long one if all of it has come, and otherwise the short one. So
//! nothing waits for a piece, and only the server that usually leads needs to be sent any.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

use snow::HandshakeState;
use tallyfern_wire::crypto::{Nonce, SEAL_OVERHEAD_BYTES, Secret};

use super::{Datagram, Id, MAX_DATAGRAM_BYTES, Piece};

const MAX_PIECES: usize = 6;
const PIECE_BYTES: usize = MAX_DATAGRAM_BYTES - Piece::OVERHEAD_BYTES;
pub const MAX_ANNEX_BYTES: usize = MAX_PIECES * PIECE_BYTES - SEAL_OVERHEAD_BYTES;
/// Each waits only until its hello, or that hello's copy. Past this many the oldest goes.
const MAX_WAITING: usize = 1024;

/// For a handshake that has had message 1 and no more. It is as secret as that message's payload.
fn key(handshake: &mut HandshakeState) -> Secret {
    Secret(handshake.dangerously_get_raw_split().0).derive("annex", &[])
}

/// The datagrams for the long hello. There are none if it is too long.
pub fn cut(handshake: &mut HandshakeState, id: Id, hello: Vec<u8>) -> Vec<Vec<u8>> {
    if hello.len() > MAX_ANNEX_BYTES {
        return Vec::new();
    }
    let sealed = key(handshake).seal(Nonce::default(), &[], hello);
    let count = sealed.len().div_ceil(PIECE_BYTES) as u8;
    let datagram = |(place, bytes)| Datagram::Piece(Piece { id, place, count, bytes }).to_bytes();
    (0..).zip(sealed.chunks(PIECE_BYTES)).map(datagram).collect()
}

pub fn open(handshake: &mut HandshakeState, sealed: &[u8]) -> Option<Vec<u8>> {
    key(handshake).open(Nonce::default(), &[], sealed)
}

/// The pieces that a port has been sent, until their hellos come.
#[derive(Default)]
pub struct Annexes(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    all: HashMap<Id, Annex>,
    /// Oldest first. Some have been taken since.
    order: VecDeque<Id>,
}

struct Annex {
    pieces: Vec<Option<Vec<u8>>>,
    has_put_hello_off: bool,
}

impl Annexes {
    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().expect("no holder panics")
    }

    pub fn keep(&self, Piece { id, place, count, bytes }: Piece) {
        let Waiting { all, order } = &mut *self.waiting();
        if usize::from(count) <= MAX_PIECES && !all.contains_key(&id) {
            if order.len() == MAX_WAITING {
                order.pop_front().map(|oldest| all.remove(&oldest));
            }
            order.push_back(id);
            all.insert(id, Annex { pieces: vec![None; count.into()], has_put_hello_off: false });
        }
        if let Some(slot) = all.get_mut(&id).and_then(|it| it.pieces.get_mut(usize::from(place))) {
            slot.get_or_insert_with(|| bytes.to_vec());
        }
    }

    /// Whether a piece is missing, and the hello has not come before. Copies of both soon follow.
    pub fn awaits_copy(&self, id: &Id) -> bool {
        let mut waiting = self.waiting();
        let partial = waiting.all.get_mut(id).filter(|it| it.pieces.contains(&None));
        partial.is_some_and(|it| !std::mem::replace(&mut it.has_put_hello_off, true))
    }

    pub fn take(&self, id: &Id) -> Option<Vec<u8>> {
        let pieces = self.waiting().all.remove(id)?.pieces;
        Some(pieces.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(id: u64, place: u8, count: u8) -> Piece<'static> {
        Piece { id: id.to_le_bytes(), place, count, bytes: &[7] }
    }

    #[test]
    fn a_flood_of_pieces_takes_bounded_room_and_a_piece_out_of_place_none() {
        let annexes = Annexes::default();
        (0..3 * MAX_WAITING as u64).for_each(|id| annexes.keep(piece(id, 0, 2)));
        assert_eq!(annexes.waiting().all.len(), MAX_WAITING);
        let annexes = Annexes::default();
        for (place, count) in [(0, u8::MAX), (2, 2), (u8::MAX, 1), (0, 6)] {
            annexes.keep(piece(1, place, count));
        }
        assert_eq!(annexes.take(&1_u64.to_le_bytes()), None);
    }
}
