//! The connections of one port, and the memory that they share. Room is made at the cost of those
//! who dawdle, never of the newcomer.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

/// Counts up, so the lowest has lasted longest.
type Turn = u64;

pub(super) struct Seats {
    max_seats: usize,
    max_bytes: usize,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    last_turn: Turn,
    /// By the turn in which each was seated.
    guests: HashMap<Turn, Guest>,
    /// By the turn of each one's last request, or else its first.
    by_silence: BTreeMap<Turn, Turn>,
    /// By the turn since which each has held bytes.
    holders: BTreeMap<Turn, Turn>,
    held_bytes: usize,
}

struct Guest {
    heard: Turn,
    /// Since when, and how many bytes.
    holds: Option<(Turn, usize)>,
    evicted: Arc<Notify>,
}

pub(super) struct Seat {
    seats: Arc<Seats>,
    id: Turn,
    evicted: Arc<Notify>,
}

impl Seats {
    pub fn new(max_seats: usize, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_seats, max_bytes, book: Mutex::default() })
    }

    pub fn take(self: &Arc<Self>) -> Seat {
        let (mut book, evicted) = (self.book(), Arc::<Notify>::default());
        if book.guests.len() >= self.max_seats
            && let Some((_, &most_silent)) = book.by_silence.first_key_value()
        {
            book.evict(most_silent);
        }
        let id = book.next_turn();
        book.by_silence.insert(id, id);
        book.guests.insert(id, Guest { heard: id, holds: None, evicted: evicted.clone() });
        Seat { seats: self.clone(), id, evicted }
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Book {
    fn next_turn(&mut self) -> Turn {
        self.last_turn += 1;
        self.last_turn
    }

    fn release(&mut self, id: Turn) {
        if let Some((since, bytes)) = self.guests.get_mut(&id).and_then(|it| it.holds.take()) {
            self.holders.remove(&since);
            self.held_bytes -= bytes;
        }
    }

    fn evict(&mut self, id: Turn) {
        self.release(id);
        if let Some(guest) = self.guests.remove(&id) {
            self.by_silence.remove(&guest.heard);
            guest.evicted.notify_one();
        }
    }
}

impl Seat {
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn note_request(&self) {
        let book = &mut *self.seats.book();
        let turn = book.next_turn();
        if let Some(guest) = book.guests.get_mut(&self.id) {
            book.by_silence.remove(&std::mem::replace(&mut guest.heard, turn));
            book.by_silence.insert(turn, self.id);
        }
    }

    pub fn hold_more(&self, bytes: usize) {
        let book = &mut *self.seats.book();
        let turn = book.next_turn();
        let Some(guest) = book.guests.get_mut(&self.id) else { return };
        let (since, held) = guest.holds.get_or_insert((turn, 0));
        *held += bytes;
        book.held_bytes += bytes;
        book.holders.insert(*since, self.id);
        while book.held_bytes > self.seats.max_bytes
            && let Some((_, &longest)) = book.holders.first_key_value()
        {
            book.evict(longest);
        }
    }

    pub fn release(&self) {
        self.seats.book().release(self.id);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.book().evict(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_seated(seat: &Seat) -> bool {
        seat.seats.book().guests.contains_key(&seat.id)
    }

    #[tokio::test]
    async fn a_newcomer_takes_the_seat_of_the_one_that_has_been_silent_longest() {
        let seats = Seats::new(2, 100);
        let [busy, silent] = [seats.take(), seats.take()];
        busy.note_request();
        let newcomer = seats.take();
        assert_eq!([&busy, &silent, &newcomer].map(is_seated), [true, false, true]);
        silent.evicted().await;
    }

    #[test]
    fn the_one_that_has_held_bytes_longest_makes_room() {
        let seats = Seats::new(3, 100);
        let [brisk, slow, late] = [(); 3].map(|()| seats.take());
        brisk.hold_more(40);
        slow.hold_more(10);
        brisk.release();
        brisk.hold_more(40);
        slow.hold_more(10);
        late.hold_more(50);
        assert_eq!([&brisk, &slow, &late].map(is_seated), [true, false, true]);
    }
}
