//! How much of a greeting may go to an address that its phone has yet to prove.
//!
//! The transport sends such an address three times its bytes. A phone with a channel may overdraw
//! that by one greeting, and pays off at the same rate. So no phone can turn its relay on a stranger.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tallyfern_net::datagram::WINDOW_BYTES;
use tallyfern_wire::PhoneId;

const REPAID_FOR_A_BYTE: usize = 3;
/// Any hello pays for so many.
const FREE_BYTES: usize = 500;

#[derive(Default)]
pub(crate) struct Overdrafts(BTreeMap<PhoneId, usize>);

impl Overdrafts {
    /// The bytes to vouch for. They allow for the datagrams' headers, and for no copies, which would
    /// jam a link that turns out narrow.
    pub fn draw(&mut self, phone: PhoneId, greeting_bytes: usize) -> Option<usize> {
        (greeting_bytes > FREE_BYTES).then_some(())?;
        let owed = self.0.entry(phone).or_default();
        let drawn = (greeting_bytes * 9 / 8 - FREE_BYTES).min(WINDOW_BYTES - *owed);
        *owed += drawn;
        (drawn > 0).then_some(drawn)
    }

    /// The phone has sent `bytes` in a session, and so has had its greeting.
    pub fn repay(&mut self, phone: PhoneId, bytes: usize) {
        if let Entry::Occupied(mut owed) = self.0.entry(phone) {
            match owed.get().saturating_sub(REPAID_FOR_A_BYTE * bytes) {
                0 => _ = owed.remove(),
                left => _ = owed.insert(left),
            }
        }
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
        assert_eq!(overdrafts.0.len(), 1);
    }
}
