//! How much of a greeting may go to an address that its phone has yet to prove.
//!
//! The transport sends such an address three times its bytes. A phone with a channel may overdraw
//! that by one greeting, and pays off at the same rate. A busy payee saves up at that rate too, so that
//! its backlog after a nap goes in one flight. So no phone can turn its relay on a stranger.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tallyfern_net::datagram::{AMPLIFICATION, MAX_WINDOW_BYTES, WINDOW_BYTES};
use tallyfern_wire::PhoneId;

/// Any hello pays for so many.
const FREE_BYTES: usize = 500;

#[derive(Default)]
pub(crate) struct Overdrafts {
    owed: BTreeMap<PhoneId, usize>,
    saved: BTreeMap<PhoneId, usize>,
}

impl Overdrafts {
    /// The bytes to vouch for. They allow for the datagrams' headers, and for no copies, which would
    /// jam a link that turns out narrow.
    pub fn draw(&mut self, phone: PhoneId, greeting_bytes: usize) -> Option<usize> {
        (greeting_bytes > FREE_BYTES).then_some(())?;
        let owed = self.owed.entry(phone).or_default();
        let drawn = (greeting_bytes * 9 / 8 - FREE_BYTES).min(WINDOW_BYTES - *owed);
        *owed += drawn;
        (drawn > 0).then_some(drawn)
    }

    /// `None` unless that gives more than `draw` could. What the greeting does not need is lost.
    pub fn draw_savings(&mut self, phone: PhoneId, greeting_bytes: usize) -> Option<usize> {
        let saved = self.saved.remove(&phone)?;
        // That allows for the datagrams' headers, and for the draft that follows the letters.
        Some(saved.min(greeting_bytes * 3 / 2)).filter(|&drawn| drawn > WINDOW_BYTES)
    }

    /// The phone has sent `bytes` in a session, and so has had its greeting. Gives what is left over.
    pub fn repay(&mut self, phone: PhoneId, bytes: usize) -> usize {
        let paid = AMPLIFICATION * bytes;
        let Entry::Occupied(mut owed) = self.owed.entry(phone) else { return paid };
        match owed.get().saturating_sub(paid) {
            0 => paid - owed.remove(),
            left => {
                owed.insert(left);
                0
            }
        }
    }

    pub fn save(&mut self, phone: PhoneId, bytes: usize) {
        let saved = self.saved.entry(phone).or_default();
        *saved = (*saved + bytes).min(MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::DhPublic;

    use super::*;

    #[test]
    fn hellos_that_lead_to_no_session_draw_one_window_in_all() {
        let (mut overdrafts, phone) = (Overdrafts::default(), DhPublic([1; 32]));
        let drawn: usize = (0..100).filter_map(|_| overdrafts.draw(phone, 4000)).sum();
        assert_eq!(drawn, WINDOW_BYTES);
        assert!(overdrafts.draw(DhPublic([2; 32]), 4000).is_some());
        overdrafts.repay(phone, 100);
        assert_eq!(overdrafts.draw(phone, 4000), Some(300));
        overdrafts.repay(phone, WINDOW_BYTES / 3);
        assert_eq!(overdrafts.owed.len(), 1);
    }

    #[test]
    fn savings_are_three_times_what_was_sent_beyond_the_debt_and_are_drawn_once() {
        let (mut overdrafts, phone) = (Overdrafts::default(), DhPublic([1; 32]));
        let owed = overdrafts.draw(phone, 4000).unwrap();
        let left = overdrafts.repay(phone, 50_000);
        overdrafts.save(phone, left);
        assert_eq!(overdrafts.draw_savings(phone, 400_000), Some(150_000 - owed));
        assert_eq!(overdrafts.draw_savings(phone, 400_000), None);
    }
}
