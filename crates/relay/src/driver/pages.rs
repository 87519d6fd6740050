//! On a narrow link, reads of the tip wait behind a page of blocks. That trouble goes with the lead,
//! and each leader begins the page anew. So a leader whose page is coming counts as slow, and not as
//! cut off. It then rests between hand-overs, each time for longer, until a page fits into a term.

use tallyfern_replica::Vitals;

use super::vitals::LOOK_EVERY;

/// A greeting or an empty page is less, and fills no link.
const LEAST_BYTES: usize = 512;
/// Two packets' time at 8 kbit/s, and their turns behind other links' packets.
const PATIENCE_LOOKS: u32 = (5000 / LOOK_EVERY.as_millis()) as u32;

#[derive(Default)]
pub(super) struct Pages {
    last_bytes: usize,
    looks_left: u32,
}

impl Pages {
    /// Call it at each look, with what has come of the awaited page.
    pub fn most_chain_ms(&mut self, bytes: usize) -> u32 {
        let has_moved = std::mem::replace(&mut self.last_bytes, bytes) != bytes;
        self.looks_left = if has_moved && bytes >= LEAST_BYTES {
            PATIENCE_LOOKS
        } else {
            self.looks_left.saturating_sub(1)
        };
        Vitals::NO_ANSWER_MS - u32::from(self.looks_left > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_is_not_cut_off_while_its_page_comes_but_is_once_that_stalls() {
        let mut pages = Pages::default();
        let mut is_cut_off = |bytes| pages.most_chain_ms(bytes) == Vitals::NO_ANSWER_MS;
        assert!([0, 40, 0, 90].into_iter().all(&mut is_cut_off));
        assert!(!(6..200).map(|look| look / 6 * 1400).any(&mut is_cut_off));
        assert!((0..=PATIENCE_LOOKS).any(|_| is_cut_off(50_000)));
    }
}
