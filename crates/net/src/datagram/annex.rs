//! A long hello, which the listener's owner gets in place of the short one if all of it comes soon.
//!
//! A dial repeats its hello many times, at the pace of the link that it remembers. That link may have
//! become narrow, so the long one is kept apart, and risked only with the first sendings.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use snow::HandshakeState;
use tallyfern_wire::crypto::{Nonce, SEAL_OVERHEAD_BYTES, Secret};
use tokio::time::Instant;

use super::routes::Arrival;
use super::{Datagram, Id, MAX_DATAGRAM_BYTES, Piece};

const MAX_PIECES: usize = 6;
/// A longer one has no spare piece, as it risks enough bytes without.
const MAX_SPARED_PIECES: usize = 3;
const PIECE_BYTES: usize = MAX_DATAGRAM_BYTES - Piece::OVERHEAD_BYTES;
const MAX_SEALED_BYTES: usize = MAX_PIECES * PIECE_BYTES;
pub const MAX_ANNEX_BYTES: usize = MAX_SEALED_BYTES - SEAL_OVERHEAD_BYTES;
/// How long a hello waits for its pieces. It is less than the round trip that they would save.
const PATIENCE: Duration = Duration::from_millis(250);
/// Of annexes, and of the hellos that wait for them. Past this many the oldest annex goes, and no
/// further hello waits.
const MAX_WAITING: usize = 1024;

/// For a handshake that has had message 1 and no more. It is as secret as that message's payload.
fn key(handshake: &mut HandshakeState) -> Secret {
    Secret(handshake.dangerously_get_raw_split().0).derive("annex", &[])
}

/// How many pieces there are, and the bytes of each but the last.
fn shape(sealed_bytes: usize) -> (usize, usize) {
    let count = sealed_bytes.div_ceil(PIECE_BYTES).max(1);
    (count, sealed_bytes.div_ceil(count))
}

/// The XOR of the pieces, which stands in for any one of them.
fn parity<'a>(pieces: impl Iterator<Item = &'a [u8]>, bytes: usize) -> Vec<u8> {
    let mut sum = vec![0; bytes];
    pieces.for_each(|piece| sum.iter_mut().zip(piece).for_each(|(sum, byte)| *sum ^= byte));
    sum
}

pub enum Annex {
    /// It fits the short hello's datagram, and so goes to every address and by TCP too.
    Whole(Vec<u8>),
    /// Datagrams that follow the short hello, so that the link's own width decides which of the two
    /// counts.
    Cut { pieces: Vec<Vec<u8>>, spare: Option<Vec<u8>> },
}

/// `None` if it is too long.
pub fn seal(handshake: &mut HandshakeState, short: (Id, usize), hello: Vec<u8>) -> Option<Annex> {
    (hello.len() <= MAX_ANNEX_BYTES).then_some(())?;
    let (sealed, (id, short_bytes)) = (key(handshake).seal(Nonce::default(), &[], hello), short);
    if short_bytes + sealed.len() <= MAX_DATAGRAM_BYTES {
        return Some(Annex::Whole(sealed));
    }
    let ((count, bytes), whole_bytes) = (shape(sealed.len()), sealed.len() as u16);
    let datagram =
        |(place, bytes)| Datagram::Piece(Piece { id, place, whole_bytes, bytes }).to_bytes();
    let spare = parity(sealed.chunks(bytes), bytes);
    let pieces = (0..).zip(sealed.chunks(bytes)).map(datagram).collect();
    Some(Annex::Cut {
        pieces,
        spare: (count <= MAX_SPARED_PIECES).then(|| datagram((count as u8, &spare))),
    })
}

pub fn open(handshake: &mut HandshakeState, sealed: &[u8]) -> Option<Vec<u8>> {
    key(handshake).open(Nonce::default(), &[], sealed)
}

/// The pieces that a port has been sent, and the hellos that wait for more.
#[derive(Default)]
pub struct Annexes(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    annexes: HashMap<Id, Pieces>,
    hellos: HashMap<Id, Box<Arrival>>,
    /// Each is oldest first, and has some that have been taken since.
    annex_order: VecDeque<Id>,
    hello_order: VecDeque<Id>,
}

struct Pieces {
    whole_bytes: usize,
    /// The last is the spare.
    pieces: Vec<Option<Vec<u8>>>,
}

impl Pieces {
    fn is_whole(&self) -> bool {
        self.pieces.iter().filter(|it| it.is_none()).count() <= 1
    }

    fn join(self) -> Option<Vec<u8>> {
        self.is_whole().then_some(())?;
        let (count, bytes) = shape(self.whole_bytes);
        let missing = || parity(self.pieces.iter().flatten().map(Vec::as_slice), bytes);
        let pieces = self.pieces[..count].iter().map(|it| it.clone().unwrap_or_else(missing));
        Some(pieces.flatten().take(self.whole_bytes).collect())
    }
}

impl Annexes {
    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.0.lock().expect("no holder panics")
    }

    /// Gives the hello that has waited for just this piece.
    pub fn keep(&self, Piece { id, place, whole_bytes, bytes }: Piece) -> Option<Box<Arrival>> {
        let Waiting { annexes, annex_order, hellos, .. } = &mut *self.waiting();
        let whole_bytes = usize::from(whole_bytes);
        if whole_bytes <= MAX_SEALED_BYTES && !annexes.contains_key(&id) {
            if annex_order.len() == MAX_WAITING {
                annex_order.pop_front().map(|oldest| annexes.remove(&oldest));
            }
            annex_order.push_back(id);
            annexes
                .insert(id, Pieces { whole_bytes, pieces: vec![None; shape(whole_bytes).0 + 1] });
        }
        let annex = annexes.get_mut(&id)?;
        annex.pieces.get_mut(usize::from(place))?.get_or_insert_with(|| bytes.to_vec());
        annex.is_whole().then(|| hellos.remove(&id))?
    }

    /// Takes a hello that has pieces behind it, and gives it back if it is not to wait.
    pub fn put_off(&self, hello: Box<Arrival>) -> Option<Box<Arrival>> {
        let Waiting { annexes, hellos, hello_order, .. } = &mut *self.waiting();
        let id = hello.datagram().id();
        if annexes.get(&id).is_some_and(Pieces::is_whole) || hello_order.len() == MAX_WAITING {
            return Some(hello);
        }
        hello_order.push_back(id);
        hellos.insert(id, hello)
    }

    /// For a hello that has come again. All its pieces were sent before that.
    pub fn end_wait(&self, id: &Id) -> Option<Box<Arrival>> {
        self.waiting().hellos.remove(id)
    }

    /// The hello that has waited longest, and until when it does.
    pub fn next_due(&self) -> Option<(Id, Instant)> {
        let Waiting { hellos, hello_order, .. } = &mut *self.waiting();
        while hello_order.pop_front_if(|id| !hellos.contains_key(id)).is_some() {}
        hello_order.front().map(|id| (*id, hellos[id].at + PATIENCE))
    }

    pub fn take(&self, id: &Id) -> Option<Vec<u8>> {
        let annex = self.waiting().annexes.remove(id)?;
        annex.join()
    }
}

#[cfg(test)]
mod tests {
    use super::super::routes::Source;
    use super::super::{Hello, Tail};
    use super::*;

    fn piece(id: u64, place: u8, whole_bytes: u16) -> Piece<'static> {
        Piece { id: id.to_le_bytes(), place, whole_bytes, bytes: &[7] }
    }

    fn hello(id: u64) -> Box<Arrival> {
        let (message, tail) = (&id.to_le_bytes().repeat(12), Tail::PaddingAndPieces(0));
        let hello = Hello {
            stamp: 0,
            round_trip_ms: 0,
            mark: 0,
            is_clean: false,
            kbit_s: 0,
            message,
            tail,
        };
        let source = Source::Address(([192, 0, 2, 1], 1).into());
        Arrival::new(&Datagram::Hello(hello).to_bytes(), source, Instant::now())
    }

    #[test]
    fn a_flood_of_pieces_takes_bounded_room_and_a_piece_out_of_place_none() {
        let annexes = Annexes::default();
        (0..3 * MAX_WAITING as u64).for_each(|id| _ = annexes.keep(piece(id, 0, 2000)));
        assert_eq!(annexes.waiting().annexes.len(), MAX_WAITING);
        let annexes = Annexes::default();
        for (place, bytes) in [(0, u16::MAX), (3, 2000), (u8::MAX, 0), (0, 7000)] {
            annexes.keep(piece(1, place, bytes));
        }
        assert_eq!(annexes.take(&1_u64.to_le_bytes()), None);
    }

    #[test]
    fn in_a_flood_of_hellos_the_later_ones_wait_for_no_piece() {
        let annexes = Annexes::default();
        let passed = (0..3 * MAX_WAITING as u64).filter_map(|id| annexes.put_off(hello(id)));
        assert_eq!(passed.count(), 2 * MAX_WAITING);
        let due = std::iter::from_fn(|| annexes.end_wait(&annexes.next_due()?.0));
        assert_eq!(due.count(), MAX_WAITING);
        assert!(annexes.put_off(hello(0)).is_none());
    }
}
