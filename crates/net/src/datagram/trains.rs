//! A link's rate, from how far it spreads packets that were sent together.

use std::time::Duration;

/// Anything faster is told as this.
pub const MAX_KBIT_S: u16 = 16_000;
/// The gap before a smaller packet is mostly jitter.
const TELLING_BYTES: usize = 500;
/// Added to the gaps, so that two packets that a radio has bunched prove less than twenty.
const DOUBT: Duration = Duration::from_millis(1);
/// Past this, what has been measured counts for half.
const REMEMBERED_BYTES: u32 = 64_000;

#[derive(Default)]
pub struct Trains {
    last: Option<Car>,
    bytes: u32,
    gaps: Duration,
}

/// A datagram that has arrived.
#[derive(Clone, Copy)]
pub struct Car {
    pub at: Duration,
    /// Hellos have none.
    pub number: Option<u32>,
    pub stamp: u16,
}

impl Trains {
    pub fn note(&mut self, car: Car, ip_bytes: usize) {
        let is_ahead = |last: &Car| {
            car.stamp == last.stamp && car.number == last.number.map(|it| it.wrapping_add(1))
        };
        if let Some(last) = self.last.replace(car).filter(is_ahead)
            && ip_bytes >= TELLING_BYTES
        {
            if self.bytes > REMEMBERED_BYTES {
                (self.bytes, self.gaps) = (self.bytes / 2, self.gaps / 2);
            }
            self.bytes += ip_bytes as u32;
            self.gaps += car.at.saturating_sub(last.at);
        }
    }

    /// 0 until a train has come.
    pub fn kbit_s(&self) -> u16 {
        let micros = (self.gaps + DOUBT).as_micros() as u64;
        (u64::from(self.bytes) * 8000).div_ceil(micros).min(MAX_KBIT_S.into()) as u16
    }
}
