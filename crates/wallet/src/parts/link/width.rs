//! How many letters a connection can carry at once, from how fast its long flights come in.

use tallyfern_wire::limits::{LETTER_BATCH_MS, MAX_ANNOUNCED_LETTERS, SMALL_FRAME_BYTES};

/// So much may have come in one packet with the first frame.
const PACKET_BYTES: usize = 1500;
/// A shorter flight tells nothing. A greeting that is full of the shortest letters must count.
const LEAST_FLIGHT_BYTES: usize = 2300;
/// One of this length tells before it ends, which may be with a pause that is not seen.
const LONG_FLIGHT_BYTES: usize = 4000;
const LETTER_BYTES: u64 = 128;
/// A link that carries fewer says so at once, or its relay would go by how many it has claimed.
const NARROW_LETTERS: u16 = 100;

#[derive(Default)]
pub(crate) struct Width {
    /// When the flight that is coming in began, and its bytes so far.
    flight: Option<(u64, usize)>,
    /// By the best flight, as a lost packet makes one look slow.
    letters: Option<u16>,
    told: Option<u16>,
}

impl Width {
    pub fn on_frame(&mut self, bytes: usize, now_ms: u64) {
        let (since_ms, before) = self.flight.take().unwrap_or((now_ms, 0));
        // The time counts from the end of the first frame, however long that is.
        let total = if before == 0 { bytes.min(PACKET_BYTES) } else { before + bytes };
        // The relay ends each flight with a short frame.
        let goes_on = bytes >= SMALL_FRAME_BYTES;
        self.flight = goes_on.then_some((since_ms, total));
        if before > 0 && total >= if goes_on { LONG_FLIGHT_BYTES } else { LEAST_FLIGHT_BYTES } {
            let took_ms = now_ms.saturating_sub(since_ms).max(1);
            let letters = (total - PACKET_BYTES) as u64 * LETTER_BATCH_MS / took_ms / LETTER_BYTES;
            self.letters = self.letters.max(Some(letters.min(MAX_ANNOUNCED_LETTERS as u64) as u16));
        }
    }

    /// A long frame follows.
    pub fn on_notice(&mut self, now_ms: u64) {
        // Unlike a first frame, the notice has taken no time.
        self.flight.get_or_insert((now_ms, PACKET_BYTES));
    }

    pub fn is_in_mid_flight(&self) -> bool {
        self.flight.is_some()
    }

    pub fn is_known(&self) -> bool {
        self.letters.is_some()
    }

    pub fn is_narrow(&self) -> bool {
        self.letters.is_some_and(|letters| letters < NARROW_LETTERS)
    }

    /// What to tell the relay, if that would change what it shows.
    pub fn take_news(&mut self, has_more: bool) -> Option<u16> {
        let matters = has_more || self.is_narrow() || self.told.is_some();
        let is_new = |&letters: &u16| self.told.is_none_or(|told| letters > told + told / 4);
        let news = self.letters.filter(is_new).filter(|_| matters)?;
        self.told = Some(news);
        Some(news)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_first_frame_does_not_make_a_narrow_link_look_wide() {
        let mut width = Width::default();
        for (bytes, at_ms) in
            [(2400, 2400), (100, 2500), (1100, 9000), (1100, 10_100), (900, 11_000)]
        {
            width.on_frame(bytes, at_ms);
        }
        assert!(width.is_narrow());
    }
}
