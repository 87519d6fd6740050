//! A listener's places for the connections that have one set of limits.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tallyfern_wire::crypto::DhPublic;

use crate::outbox::{Ending, Outbox};
use crate::{CloseCause, Holdings, Limits, Source};

/// Counts up, so the lowest is the oldest.
type Turn = u64;

pub struct Seats {
    limits: Limits,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    last_turn: Turn,
    taken: Holdings,
    with_sockets: Holdings,
    guests: HashMap<Turn, Guest>,
    /// Oldest first, and only if keys have a limit.
    by_key: HashMap<DhPublic, Vec<Turn>>,
}

struct Guest {
    key: DhPublic,
    source: Source,
    /// Empty until the connection is made.
    outbox: Option<Arc<Outbox>>,
}

pub struct Seat {
    seats: Arc<Seats>,
    turn: Turn,
}

impl Seats {
    pub fn new(limits: &Limits) -> Arc<Self> {
        Arc::new(Self { limits: *limits, book: Mutex::default() })
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("no holder panics")
    }

    pub fn take(self: &Arc<Self>, key: DhPublic, source: Source) -> Option<Seat> {
        let (mut book, has_socket) = (self.book(), source != Source::default());
        let of_key = book.by_key.get(&key).map_or(0, Vec::len);
        if self.limits.max_connections_of_a_key.is_some_and(|most| of_key >= most) {
            book.unseat_replay(key)?;
        } else if has_socket && book.with_sockets.total() >= self.limits.max_sockets {
            book.unseat_hog(source, |it| &it.with_sockets)?;
        } else if book.taken.total() >= self.limits.max_connections {
            book.unseat_hog(source, |it| &it.taken)?;
        }
        book.last_turn += 1;
        let turn = book.last_turn;
        book.taken.set(turn, source, 1);
        if has_socket {
            book.with_sockets.set(turn, source, 1);
        }
        book.guests.insert(turn, Guest { key, source, outbox: None });
        if self.limits.max_connections_of_a_key.is_some() {
            book.by_key.entry(key).or_default().push(turn);
        }
        Some(Seat { seats: self.clone(), turn })
    }
}

impl Book {
    /// Anyone can replay a hello, so a key's oldest connection that has shown no more makes room.
    fn unseat_replay(&mut self, key: DhPublic) -> Option<()> {
        let is_unproven =
            |it: &&Turn| self.guests[it].outbox.as_ref().is_some_and(|it| !it.is_proven());
        let oldest = *self.by_key.get(&key)?.iter().find(is_unproven)?;
        self.vacate(oldest)?.end(Ending::Fail(CloseCause::HandshakeTimeout));
        Some(())
    }

    /// The hog's newest goes, as phones that share its address may be at work on the older ones.
    /// A datagram's address may be false, so it turns nobody out: its dialler soon asks by TCP.
    fn unseat_hog(&mut self, newcomer: Source, among: fn(&Self) -> &Holdings) -> Option<()> {
        let (held, turns) = among(self).hog().filter(|_| newcomer != Source::default())?;
        let newest = turns.iter().rev().find(|it| self.guests[it].outbox.is_some());
        let newest = *newest.filter(|_| held > among(self).of(newcomer) + 1)?;
        self.vacate(newest)?.end(Ending::Fail(CloseCause::Busy));
        Some(())
    }

    fn vacate(&mut self, turn: Turn) -> Option<Arc<Outbox>> {
        let Guest { key, outbox, .. } = self.guests.remove(&turn)?;
        self.taken.remove(turn);
        self.with_sockets.remove(turn);
        if let Some(seated) = self.by_key.get_mut(&key) {
            seated.retain(|&it| it != turn);
            if seated.is_empty() {
                self.by_key.remove(&key);
            }
        }
        outbox
    }
}

impl Seat {
    pub fn give_to(&self, outbox: &Arc<Outbox>) {
        if let Some(guest) = self.seats.book().guests.get_mut(&self.turn) {
            outbox.note_source(guest.source);
            guest.outbox = Some(outbox.clone());
        }
    }

    /// Tells whether the connection may keep a pipe.
    pub fn add_socket(&self, source: Source) -> bool {
        let Book { guests, with_sockets, .. } = &mut *self.seats.book();
        with_sockets.remove(self.turn);
        let has_room = with_sockets.total() < self.seats.limits.max_sockets;
        (has_room && guests.contains_key(&self.turn))
            .then(|| with_sockets.set(self.turn, source, 1))
            .is_some()
    }

    /// For a connection that began with a datagram, and has now proved an address.
    pub fn charge_to(&self, source: Source) {
        let Book { guests, taken, .. } = &mut *self.seats.book();
        if let Some(guest) = guests.get_mut(&self.turn).filter(|it| it.source == Source::default())
        {
            guest.source = source;
            guest.outbox.iter().for_each(|outbox| outbox.note_source(source));
            taken.set(self.turn, source, 1);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.book().vacate(self.turn);
    }
}
