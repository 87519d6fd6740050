//! A fuzzer's bytes, read as choices.

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS, MAX_HEIGHT};
use tallyfern_wire::limits::MAX_AMOUNT;

/// The input that a run with no coverage uses for `seed`.
pub fn seeded_input(seed: u64) -> Vec<u8> {
    let mut input = vec![0; 100 + seed as usize % 500];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut input);
    input
}

/// Once the bytes run out, every choice is the first.
pub struct Dice<'a>(pub &'a [u8]);

impl Dice<'_> {
    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let high = if bound > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % bound.max(1)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    pub fn of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.below(N)]
    }

    /// Mostly one of the last few, as those still mean something.
    pub fn recent<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        let reach = self.of([2, 4, 12, items.len()]).min(items.len());
        items.iter().rev().nth(self.below(reach))
    }

    pub fn amount(&mut self) -> u64 {
        let limits = [1 << 32, (1 << 48) - 1, MAX_AMOUNT, 1 << 63, u64::MAX - 1, u64::MAX];
        let limit = self.of(limits);
        self.of([1000, 1, 0, 2, 3, 999_000, limit, limit.wrapping_add(1)])
    }

    /// Near a deadline, or near a limit.
    pub fn height(&mut self, tip: Height) -> Height {
        let far =
            [DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS, 2 * MAX_EXPIRY_BLOCKS].map(|n| tip + n);
        match self.below(4) {
            0 => tip + 30 + self.below(16) as Height,
            1 => tip + self.below(64) as Height,
            2 => self.of(far),
            _ => self.of([0, 1, MAX_HEIGHT, 500_000_000, Height::MAX - 1, Height::MAX]),
        }
    }

    /// Overwrites, inserts, repeats or cuts a few bytes.
    pub fn damage(&mut self, bytes: &mut Vec<u8>) {
        const LONGEST_NUMBER: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
        for _ in 0..=self.below(4) {
            let start = self.below(bytes.len());
            let end = bytes.len().min(start + 1);
            let replacement = match self.below(8) {
                0 => return bytes.truncate(start),
                1 => Vec::new(),
                2 => LONGEST_NUMBER.to_vec(),
                3 => vec![255, 255, 255, 255, 15],
                4 => b"9999999999999999999".split_at(self.below(19)).1.to_vec(),
                5 => bytes[start..].iter().take(self.below(256)).copied().collect(),
                _ => vec![self.byte()],
            };
            bytes.splice(start..end, replacement);
        }
    }
}
