//! The connections of one port, and the memory that they share. Room is made at the cost of those
//! who dawdle, the hog's first, and never of the newcomer.
//!
//! Those that follow the blocks go last. A crowd of phones would otherwise turn relays and towers out
//! between two blocks, and with no chain those send still more phones here.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tallyfern_net::{Holdings, Source};
use tokio::sync::Notify;

/// Counts up, so the lowest has lasted longest.
type Turn = u64;

/// Added to the turns of followers.
const LAST_TO_GO: Turn = 1 << 63;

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
    seats: Holdings,
    /// By the turn since which each has held them.
    bytes: Holdings,
    /// Whose each of those turns is.
    owners: HashMap<Turn, Turn>,
    /// The guests that go last. Anybody can follow, so they have at most half of the seats.
    followers: HashSet<Turn>,
}

struct Guest {
    source: Source,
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

    pub fn take(self: &Arc<Self>, source: Source) -> Seat {
        let (mut book, evicted) = (self.book(), Arc::<Notify>::default());
        if book.guests.len() >= self.max_seats
            && let Some(most_silent) = book.seats.first_to_go()
        {
            book.evict_owner(most_silent);
        }
        let id = book.next_turn();
        book.seats.set(id, source, 1);
        book.owners.insert(id, id);
        book.guests.insert(id, Guest { source, heard: id, holds: None, evicted: evicted.clone() });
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
        if let Some((since, _)) = self.guests.get_mut(&id).and_then(|it| it.holds.take()) {
            self.bytes.remove(since);
            self.owners.remove(&since);
        }
    }

    fn evict_owner(&mut self, turn: Turn) {
        self.evict(self.owners[&turn]);
    }

    fn evict(&mut self, id: Turn) {
        self.release(id);
        self.followers.remove(&id);
        if let Some(guest) = self.guests.remove(&id) {
            self.seats.remove(guest.heard);
            self.owners.remove(&guest.heard);
            guest.evicted.notify_one();
        }
    }
}

impl Seat {
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn note_follower(&self) {
        let mut book = self.seats.book();
        if book.followers.len() < self.seats.max_seats / 2 && book.guests.contains_key(&self.id) {
            book.followers.insert(self.id);
        }
        drop(book);
        self.note_request();
    }

    pub fn note_request(&self) {
        let book = &mut *self.seats.book();
        let turn =
            book.next_turn() + if book.followers.contains(&self.id) { LAST_TO_GO } else { 0 };
        if let Some(guest) = book.guests.get_mut(&self.id) {
            let last = std::mem::replace(&mut guest.heard, turn);
            book.seats.remove(last);
            book.owners.remove(&last);
            book.seats.set(turn, guest.source, 1);
            book.owners.insert(turn, self.id);
        }
    }

    pub fn hold_more(&self, bytes: usize) {
        let book = &mut *self.seats.book();
        let turn = book.next_turn();
        let Some(guest) = book.guests.get_mut(&self.id) else { return };
        let (since, held) = guest.holds.get_or_insert((turn, 0));
        *held += bytes;
        book.bytes.set(*since, guest.source, *held);
        book.owners.insert(*since, self.id);
        while book.bytes.total() > self.seats.max_bytes
            && let Some(longest) = book.bytes.first_to_go()
        {
            book.evict_owner(longest);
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

    fn source(host: u8) -> Source {
        std::net::IpAddr::from([192, 0, 2, host]).into()
    }

    fn is_seated(seat: &Seat) -> bool {
        seat.seats.book().guests.contains_key(&seat.id)
    }

    #[tokio::test]
    async fn a_newcomer_takes_the_seat_of_the_one_that_has_been_silent_longest() {
        let seats = Seats::new(2, 100);
        let [busy, silent] = [seats.take(source(1)), seats.take(source(1))];
        busy.note_request();
        let newcomer = seats.take(source(1));
        assert_eq!([&busy, &silent, &newcomer].map(is_seated), [true, false, true]);
        silent.evicted().await;
    }

    #[test]
    fn a_crowd_turns_no_follower_out_and_followers_leave_it_half_of_the_seats() {
        let seats = Seats::new(64, 100);
        let followers = Vec::from_iter((0..40).map(|host| seats.take(source(host))));
        followers.iter().for_each(Seat::note_follower);
        let crowd = Vec::from_iter((40..240).map(|host| seats.take(source(host))));
        let seated = |all: &[Seat]| all.iter().filter(|it| is_seated(it)).count();
        assert_eq!((seated(&followers), seated(&crowd)), (32, 32));
    }

    #[test]
    fn the_one_that_has_held_bytes_longest_makes_room() {
        let seats = Seats::new(3, 100);
        let [brisk, slow, late] = [(); 3].map(|()| seats.take(source(1)));
        brisk.hold_more(40);
        slow.hold_more(10);
        brisk.release();
        brisk.hold_more(40);
        slow.hold_more(10);
        late.hold_more(50);
        assert_eq!([&brisk, &slow, &late].map(is_seated), [true, false, true]);
    }

    #[test]
    fn one_source_turns_out_only_its_own() {
        let seats = Seats::new(4, 100);
        let follower = seats.take(source(1));
        follower.hold_more(10);
        let crowd = [(); 10].map(|()| seats.take(source(2)));
        assert!(is_seated(&follower), "the follower has lost its seat");
        crowd.iter().for_each(|it| it.hold_more(40));
        assert!(is_seated(&follower), "the follower has lost its bytes");
        assert_eq!(crowd.iter().filter(|it| is_seated(it)).count(), 2);
    }
}
